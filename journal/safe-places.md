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

## What a model that had not written it found
It ran 21 scripts on the OpenAI SDK, each with the time in its prompts, and killed a node half way through the third stream.

| The script | Node killed | `9f26cc19` | At first | Now |
|---|---|---|---|---|
| Gathers, prints, logs or writes its own files: 17 ways | Runner | Ends | Ends | Unchanged |
| Writes each word to a shared file in mode `w`, or appends beside a signal handler | Runner | Ends | Parks, in every run | Ends |
| Gathers twice and then prints, at one line | Runner | Ends | Parks, in the first run only | Unchanged |
| The same | Gateway | Parks | Not tried | Ends |
| Prints at a line only for some data | Runner | Ends | Parks, in the first such run | Unchanged |

Those writes leave no entry during the stream, so their lines were never disproved. A request now says whether such a file is open, and a stream that is read then counts as acted on.
The parks that remain have moved from the gateway's loss to the runner's, and end once the line has printed. Naming a line by its callers would tell a helper's uses apart, and is not built.

`lookahead chaos` had set a healthy run aside: two runners died half a minute apart, each as the script was starting. Only the attempt in between knew that it had got further.
That is now kept over a restart, and another gateway sees it from the record. On an overloaded machine, a run whose one start took 37 s and spanned two deaths was still set aside, as the rule says.

30,000 random streams in five dialects, damaged and cut at random, gave the same errors, endings and usage as at `9f26cc19`, after every part.
