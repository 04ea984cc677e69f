# A stop is one mark

Ctrl-C reaches a script's commands too, and its clean-up closes connections and removes files under its other threads. What those steps
then gave was replayed as history, though a resume goes on from before the stop. Nine bugs had that cause.

**Rule:** `script/replay/stop.py` hears of the signal or fatal exception once. A command or tool that was under way, and any step that then fails,
counts as cut short, as after a crash. Another thread's success during the clean-up stands, with the doubt `call-at-stop`. If the script
goes on with its work, all that is taken back.

The guess from a script's source that a marker file leads to its death skipped real work, and is deleted. Only a script that does kill itself keeps its marker.

Judging each step by its exit code or its signal was the earlier design. It missed a command that exits with 0, a hang-up, and a tool that returns early.

Before the rule, the 200 scripts of `benchmarks/resume` gave 153 right, 39 parked, 8 bad tests and none wrong, locally. With it, the same 39 park, and none is wrong.

From reading, it does not judge HTTP requests, and records of 86da5a3f have no such marks, so they resume as before.

## Ends that are no failures

A stop also ends things without failing a step. It closes a command's pipe, cancels a gRPC stream, kills the writer of standard input, or
meets a thread's timed wait. `script/replay/broken_off.py` notes each such end as void, under the same conditions as above. Replay then
parks at the command or stream, reads on from the input, and waits anew.

Judging a command by its exit would miss one that exits with 0, or had ended with output still in its pipe. So the hang-up is judged.
A generator is closed before any handler has the exception, so a hang-up with no step between it and a fatal exception is void too.
