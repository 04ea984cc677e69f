# Which streams a runner sends

## The problem
[A runner may send a stream](who-sends-calls.md) from a line that has gathered one without printing or acting. A count of real scripts showed that
runners sent none of a script's 32 streams. The OpenAI SDK reads the clock, so the runtime writes `Observed` to the trail as each answer begins. The uplink took
any entry for an act of the script, and marked the line unsafe for good. The benchmark's stand-ins wrote no such entry, and so hid it.

Even without that bug, a run has to watch one stream at each line, and by then its guesses from that line have left through the gateway.

## What counts as an act
A line is unsafe only because a resume would park, so the rule follows the resume's: output, a step, something unrecorded that was sent, or a change to a file.
Clock readings, the ledger, the order of threads and the end of a tool are the runtime's own. Leaving out `Observed` alone would have failed again at the
first tool that returns its stream, or reads the clock before it.

It is wider than the resume's in one way: another thread's read counts. Telling it apart needs the tree of steps, and costs only CPU at a gateway.

## What later runs may assume
A wrong guess does not add a way to park. It moves one from the gateway's loss to the runner's, which is likelier.

| Rule | Verdict |
|---|---|
| Each run learns alone | A helper that gathers drafts and prints the last answer is exposed in every run. |
| One run's proof holds for all, at once | That run may yet print at the same line. |
| Proof holds only for equal arguments | No row of a batch gains. |
| Never trust a proof within the run | The narrowest, but a long lone run would keep all its streams at a gateway, and restart when that dies. |
| **Three runs that ended with 0 prove a line, and one act disproves it for all** | Chosen. |

The last rule exposes only the runs that are in mid-stream at a line when it first prints, once for each gateway. Since the disproof also overrides a
run's own proof, the helper above is exposed in its first run only. Runs with other options, other names of variables or other buffering share nothing, since
`--verbose` and a terminal are the likeliest reasons for a line to begin printing. Three is a judgement: it covers someone who tries a script once or twice.

It is kept in each gateway's memory, beside the allowances. The store would save a restarted gateway three runs of each program, and cost a read for each run.

## What it gains
[The replay](gateway-replay.md) has the figures. All 12 recorded workloads proved lines safe, and none had an unsafe one. Runners pay for it: the process that plays
them went from 0.8 to 1.5 s a script, since they read each packet, where a busy gateway reads a stream once a batch.

## What is left
Appends to a file that was opened earlier may leave no entry during the stream. Such a line looks safe, and parks if its runner dies and the file has grown.
