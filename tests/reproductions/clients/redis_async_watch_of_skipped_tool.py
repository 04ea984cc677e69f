"""If a tool made a `redis.asyncio` WATCH, a resume repeats the transaction that the script had committed. It exits with 0.

Severity: repeated side effect, lost data
Trigger: `await pipeline.watch(...)` in a `@tool`, `execute` outside it, and a kill in a later model call. A kill between the two
    loses the watch, so a conflicting write is overwritten. A `select(2)` in a tool is lost too, so later writes go to database 0
    (r_async_watch_lost and r_async_select in load/db3.txt).
Cause: script/boundary/drivers/for_redis.py `_adapt_async` calls `port.unrecorded` but not `forbid_skip`, so the tool is skipped. The first
    attempt's `execute` was watching, and so left nothing in the record. On replay it is not, and is taken for a new call.
Fix: `forbid_skip` wherever that adapter calls `port.unrecorded`, and call `port.unrecorded` for a watching `execute` too.
Needs: Redis, redis-py
"""

from common import PARKED, main


def check(lab):
    cache = lab.redis()
    cache.set("balance", 100)
    lab.write("""
        import asyncio, redis.asyncio
        from lookahead import tool

        @tool
        async def balance(pipeline):
            await pipeline.watch("balance")
            return int(await pipeline.get("balance"))

        async def pay():
            async with redis.asyncio.Redis(host="127.0.0.1", port=int(os.environ["REDIS_PORT"])).pipeline() as pipeline:
                if await balance(pipeline) >= 80:
                    pipeline.multi()
                    await pipeline.decrby("balance", 80).execute()

        asyncio.run(pay())
        print(ask("Write a receipt."))
    """)
    code, _ = lab.crash_and_resume()
    left = cache.get("balance")
    return code in (0, PARKED) and left == "20", f"expected a balance of 20; got exit {code} and {left}"


main(check)
