# Retrying without paying again

## The problem

A user who tried a batch of 10,000 inputs mended a bug in the last line of the script, and paid for every call of the 20 failed runs again.
Their side effects were repeated too. A resume cannot help: it parks at the first difference, even in printed text.

## Options

These three were weighed on paper, and only the last was built.

| Design | Why not, or why |
|---|---|
| Resume a copy of the whole trail, and cut it where replay diverges | A cut needs a restart of the process, and leaves the disk ahead of the record. Replay also shows the script its files as they were, so a mended input would be ignored. |
| Resume a copy that is cut after the last side effect | It needs no new code in the script's process. But one added `print` parks it, and no settlement gets past without the cut above. |
| **A fresh run that inherits a list** | Each step is live, and looks in the list. The code that replays files, output and threads is not involved, so an edit cannot upset it. |

## How it reuses the record

Successful model results are copied into the new run's rows under their keys. So the gateway serves needs and guesses as on a resume, with no change.
Equal calls are numbered anew, or an SDK's first try would meet a gap where its 429 had been, and pay for the answer that followed.

Lookups and side effects cannot go by key, since their keys count the writes before them. They are items at the start of the trail, and each choice about one is
an entry too. A resume therefore needs no other state, and the next retry can tell what all the runs before it did. The shadow stays off while lookups are being
replayed: it would ask them afresh, and pay for model calls built on the new answers.

A side effect that parks is recorded first. It is then exactly a step that a crash cut short, and `settle` needed no change.

## What is not replayed

A command's outcome is replayed only if the earlier script changed no file. Otherwise the retry would make a temporary folder anew, skip the command that fills it,
and fail on a missing file. A database session has state that its statements share, and an append has no boundary at which to compare. All of these park.

The seed is inherited, so that a body with a `uuid4` agrees. Call ids are not derived from it alone: steps are numbered otherwise once errors drop out, so a new side effect
could have got an earlier one's idempotency key, and been dropped by its server. A tool that agrees is handed its old id instead.

## What a second model broke

It ran 46 kinds of side effect through an unchanged retry, locally and on a cluster, and counted what the server and the files got.

| Found | Cause | Rule now |
|---|---|---|
| A POST to `/api/chat`, `/v1/messages` or `/tasks/4/completions` was sent twice, and an unmarked Gemini call was paid twice | The earlier run's step was judged by its URL, and the retry's by `"model"` in its body, so they missed each other | The earlier answer decides for an equal request, and the prompt for a new one. A failed one is kept, and counts only if the request has no prompt. |
| "Load the list if it exists, add to it, write it whole" added twice | The earlier run had found nothing to read | A file also counts as edited if the retry has read it. Counting the earlier run's failed looks instead would park every `shutil.copy`. |
| An append to a file that its reader had emptied was repeated (found by reading) | An empty file was taken for a fresh start | It parks, unless the run removed the file itself. The first try also parked lock files, so the file must be known to have got data. |
| Two commands wrote one file in turn, and the retry printed the second's text twice | Commands were replayed, and files read afresh | They park if the script looked at a file between them. The first try counted every look, and so parked for the one that `requests` takes at its certificates. |
| With one post added before two old ones, whose bodies held a `uuid4`, the last was sent again unasked | Each settlement wrote off one earlier post on that URL, so the count ran out a step early | `--not-done` writes off nothing on its URL. A tool with the earlier run's arguments parks in any case. Writing off nothing ever would park all 95 new rows of a loop that had failed at its fifth. |
| `run --run-id` on a local run that had raised went on, and repeated what its retry had done | Only unfinished runs got the doubt `retried` | Every run gets it that did not exit with 0. |
| A `retry --batch` that was cut off and repeated with other code ran the first code for some rows | Their retries were waiting as cancelled, which is no failure | They are retried again if the code differs. |
| On a cluster, unmarked calls of the openai SDK were all paid again, 6 of 6 | The first run compared `--env` values by name. The retry took itself for the resume of an old run, and compared values. | It inherits that choice, unless `--env` changes something other than a secret. |
| A request to another host was taken for the earlier one (found by reading) | A resume's digest lacks the host | The shown address counts too. |
| A new call of a tool drew the `uuid4` of another, earlier call (found by the author) | Streams were named by the count of side effects | A call that agrees takes its old stream, and any other gets one that no run has had. |

Logs, C code and files with new names stay unguarded. A park for `logging` would stop every retry of a script that keeps a log, the record has no note of
what C code opens, and a new name cannot be told from new work. No guard for them was built.
