# Model calls wait for changes to their own server

No write held a model call back. A script that loaded three adapters into its own server in turn got 4 of 12 answers from the right weights,
with exit code 0. A model that tested the connectors found it.

## Options

Only the last was built. The others were ruled out by reading how the ledger treats them.

| Option | Result |
|---|---|
| Make model calls lookups | Every webhook and command would hold them back, and loops with one gain 4.2x to 4.4x today. |
| Let them read a resource for their origin, which unmarked requests write | A read of a write waits until all earlier writes have ended. A script that starts its server with `Popen` never gets there. And reads of a job go in order from different lines, so one `models.list()` would end a script's overlap for good. |
| Eras | The first model call after a write or a poll begins an era, which is part of the key. No call starts until the script has reached its era. |

An era needs no account of waits, since all that the script did to wait for its change lies before that first call. It costs the time of one pass.
A shadow cannot see a write whose request depends on an answer, and so guesses past it. Once that has cost a guess, the agent guesses only as far as the last era lasted.

The first version named an era by a number, and let any era up to the script's start. The fault checker then saw a prompt asked 5.6 s after it was
consumed. By our reading, a shadow that had miscounted put it in a later era, which the script reached in time. An era's name now has the call that opened it, and only the present era may start.

A write with `writes=` is trusted, as the twelve workloads need: their tools share an origin with their model. The first lookup after a wait is not
taken for a poll here, though it is for lookups. One false wait would otherwise drop every model call in flight.

A prompt that names a file's id, a cache or a parent response is a lookup, and reads that thing's URL too.

## Every unnamed side effect

A command, a database or a provider's control plane on another host can change a model too. So the rule is now that of lookups: a side effect
that names no resource may change anything, and begins an era at every server. So does a poll. While such a write, or a process or socket that it has left,
is under way, each model call is an era by itself. The ledger knows that, so a shadow wastes no guess on it.

| Option | Result |
|---|---|
| Every side effect, whatever its `writes` | Built and dropped: `ticket_triage` fell from 8.07x to 1.38x. It also overrules a mark, on which all the promises rest. |
| Ask the kernel whether a command has connected anywhere | Unsound, so not built. `cp` or `kill -HUP` changes a local server's weights with no connection, as the tests' `touch` does. |
| A changed file whose name is in the prompt | Built and narrowed to absolute paths. Prompts mention files: two of the tests of constructs asked five of six calls twice. |
| Any wait, once C code with no adapter may be sending | Built and dropped. LiteLLM loads such code and sends nothing through it, yet made 7 calls for 4. A connection that C code opens and closes between two calls is still missed. |
| Side effects with no `writes` | Chosen. An empty `reads` on the model's mark gives the earlier rule back. |

`python benchmarks/speedup.py --no-twins --work 0 --scale 0.1 benchmarks/side_effects` shows [the cost](cost-since-86da5a3f.md).

A file that is written outside any tool, and that the request does not name, is still missed. No rule can cover it and leave any overlap. A server may go by
whether a path exists, which leaves no trace on the file, or read it from another machine. So every write would have to count, standard output too, since that can be
such a file. No model call could then pass a `print`, and the brief's job is to overlap just those scripts. `@tool` on the function that writes makes it count.

## Agents and stored answers

An agent behind a model's name refunded two orders on branches that were not taken. Models' names cannot be listed, so names are judged by their
words, in every dialect, in paths and in fallbacks. An agent under a plain alias cannot be told from a model by anything in the request.

The Responses API stores each answer by default, and two unused guesses stayed there.

| Option | Result |
|---|---|
| Treat it as a side effect | No overlap for most new scripts. |
| Send the guess with `store: false` | The script's follow-up, retrieval or deletion would get a 404. |
| Send only calls with no open branch before them | A script can still fail or exit first. |
| Send all, and delete the unused | A killed gateway would leave every doubtful guess behind. |
| The last two together | Chosen. Deletion is then needed only after a failure or a miss. |

Such a guess is not saved until the script reaches it, so no resume or other gateway can use an answer that has been deleted.

## Cost

Each figure is one run on three cores of a machine at a load average of 60 to 80, so differences of this size are noise.

| | Before | After |
|---|---|---|
| Twelve workloads, `speedup.py --no-twins --jobs 4 --work 0 --scale 0.1` | 4.54x, 4% extra | 4.46x, 4% extra |
| Loops with a webhook, an SQLite insert, a file append and a command | 3.6x, 3.7x, 3.5x, 3.7x | 4.1x, 4.1x, 3.9x, 4.0x |
| Three adapters, four prompts each (Python: 8.5 s) | 4 of 12 right | 12 of 12, 4.1 s |
| Twelve stored Responses calls of 0.5 s, and the same with a follow-up each | | 3.0 s and 3.8 s, start-up included |
