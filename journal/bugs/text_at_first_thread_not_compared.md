# Text on its way out at the first thread is not compared

- **Found by:** A model that tried to break the comparison of output
- **How it showed:** A resume exited with 0 though replay wrote other text: in a buffer as the first thread started, through a `write` that was kept from before, or just after a library's first task.
- **Cause:** The hooks on `write` begin with the first thread, and the main thread's account only at a recorded point.
- **Fix:** A bridge account has the buffers' text and the main thread's writes up to that point. Kept `write` methods are found and diverted to the hooks. Flushing at the first thread was ruled out, since it changes the order of a file's lines and a command's. If a tool starts that thread, standard output's buffered text gets a second account outside the call, since replay may skip the call.
- **Test:** `tests/script/test_sums_first_thread.py`.
- **Cost:** One pass of `gc.get_referrers` at the first thread or task.
- **Still open:** What a file has in its buffer as a skipped tool begins leaves in one block with that tool's text. To tell them apart takes a look into every buffer at every tool call, which was not built.
