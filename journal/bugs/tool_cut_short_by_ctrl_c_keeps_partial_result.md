# Tool cut short by Ctrl-C keeps partial result

- **Found by:** A model that tested the connectors
- **How it showed:** A `@tool` on a worker that returns early because of Ctrl-C has that partial result saved, and the resume uses it in place of the whole one. A pool's job is a `@tool` that checks a stop event between its model calls, and the main thread sets that event in a `finally`. Ctrl-C comes in the first call. The resume makes all the calls, and then drops the later answers. Without the `@tool` mark, the same script resumes rightly.
- **Cause:** script/calls/outcomes.py saves the result of a tool that ends on another thread after the stopping signal like any other, and on replay a saved result wins over a different one, even if the body has gone on to make new steps.
- **Fix:** See [the rule](../a-stop-is-one-mark.md).
- **Test:** `tests/script/test_stops.py`.
- **Cost:** Such a resume may park.
