# A subclass of `redis.Redis` heard of an `XREVRANGE` that the script had not sent

- **Found by:** A model that compared scripts with plain Python
- **How it showed:** Its `parse_response` was called once more for each blocking `XREAD` of `$`.
- **Cause:** The runtime asks for the stream's last id through the script's client.
- **Fix:** It asks through an object of the library's own class that shares the client's state. The server, and a subclass of the connection, still see the command.
- **Test:** `tests/script/test_redis_streams.py`: test_a_subclass_hears_only_of_the_scripts_own_commands.
- **Cost:** None.
