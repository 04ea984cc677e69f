# A prefetch tool's background task sent its POST twice

- **Found by:** A model that tested early calls
- **How it showed:** `create_task(client.post(...))` in a tool reached the server from the shadow, and again from the script.
- **Cause:** A pass runs a coroutine where it is made. It dropped the mark only for the user's own `async def`, and took any `await` on any path as enough.
- **Fix:** Every coroutine passes one test, and an `await` counts only if it is on every path. A request from a task that the tool is not waiting for is a side effect. See [whose request it is](../whose-request.md).
- **Test:** `tests/early/test_handed_on.py`: tasks that are left running.
- **Cost:** Requests in a task that is awaited only on some paths, or behind `shield`, run in order.
