"""After a resume, a Redis subscription that a tool had made is gone, and every `get_message` gives None. It exits with 0.

Severity: lost data
Trigger: `pubsub.subscribe` inside a `@tool`, which is where the park for a subscription outside tools says to move it. Then a kill in a
    model call. Even messages that are published after the resume never arrive.
Cause: script/boundary/drivers/for_redis.py calls only `port.unrecorded` for `PubSub.execute_command`, and calls/witness.py leaves the
    state of the client that sent to the fence. But `KEPT_CONNECTION` parks only at a new connect, and a PubSub that has not
    subscribed makes none.
Fix: `forbid_skip` in both PubSub hooks, as for WATCH. Other clients whose `subscribe` changes only themselves may have the same gap.
Needs: Redis, redis-py
"""

from common import PARKED, main


def check(lab):
    lab.redis()
    lab.write("""
        import redis
        from lookahead import tool

        cache = redis.Redis("127.0.0.1", int(os.environ["REDIS_PORT"]), decode_responses=True)
        replies = cache.pubsub(ignore_subscribe_messages=True)

        @tool
        def listen(channel):
            replies.subscribe(channel)

        listen("replies")
        cache.publish("replies", ask("Write a reply."))
        print([message["data"] for _ in range(3) if (message := replies.get_message(timeout=0.5))])
    """)
    got, wanted = lab.crash_and_resume(), (0, "['fine']")
    return got == wanted or got[0] == PARKED, f"expected {wanted}, or a park; got {got}"


main(check)
