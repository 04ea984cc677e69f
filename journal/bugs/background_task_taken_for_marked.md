# A background task's POST passed for a lookup

- **Found by:** A model that read the code of early calls
- **How it showed:** A task that a prefetch tool had started sent its POST while the tool was still waiting. A resume sent it again.
- **Cause:** To the real thread, the mark covered every task for as long as the tool lasted.
- **Fix:** From a task that the tool is not waiting for, only a GET, a HEAD or a prompt is covered. The first fix also parked tools that await their tasks in turn or by `as_completed`, as a tester showed, so a task in a local variable of a tool that is awaiting another counts as its own. A resume [asks for proof](helpers_post_repeated_on_resume.md) of that. See [whose request it is](../whose-request.md).
- **Test:** `tests/early/test_handed_on.py`: a task beside the tool.
- **Cost:** A kill during such a POST parks the run, even if the tool would have awaited it later. A mark on its route or function avoids that.
