# Redis subscription of skipped tool is lost

- **Found by:** A model that tested the connectors
- **How it showed:** After a resume, a Redis subscription that a tool had made is gone, and every `get_message` gives None. It exits with 0. `pubsub.subscribe` inside a `@tool`, which is where the park for a subscription outside tools says to move it. Then a kill in a model call. Even messages that are published after the resume never arrive.
- **Cause:** script/boundary/drivers/for_redis.py calls only `port.unrecorded` for `PubSub.execute_command`, and calls/witness.py leaves the state of the client that sent to the fence. But `KEPT_CONNECTION` parks only at a new connect, and a PubSub that has not subscribed makes none.
- **Fix:** A tool that uses a session with state of its own can be skipped only if that tool made the session's object.
- **Test:** `tests/reproductions/clients/redis_subscription_of_skipped_tool_is_lost.py`, and `tests/script/test_client_sessions.py`.
- **Cost:** Such a resume parks at the tool.
