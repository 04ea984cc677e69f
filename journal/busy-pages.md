# Busy pages, and side effects beside guesses

A site that serves three requests at once answered the rest with status 200 and "Please come back later". With its lookups marked and no quota declared, a loop of twelve
got 7 to 9 such pages as its answers, and exited with 0. At another server, early lookups made one POST in ten fail with 500, and the script went on without it.

## Lookups

Each rule ran on a virtual clock against the servers of `tests/session/test_full_servers.py`: seven kinds of page, four ways of being full, and limits of 1, 3 and 8, which makes 84 loops
of twelve lookups. Seven more met a limit on the rate that plain Python keeps. The last column is a server with room, at 0.5 to 1.2 s a lookup.

| Rule | Wrong of 84 | Wrong of 7 | 12 lookups; 40 |
|---|---|---|---|
| None | 84 | 7 | 1.1 s; 1.6 s |
| A guess goes only while nothing else of its run is at the host | 28 | 7 | 6.5 s; 21.4 s |
| Six at a time, as a browser does | 56 | 7 | 1.9 s; 5.8 s |
| One more at a time for each answer | 56 | 7 | 3.3 s; 4.7 s |
| **Compare the answers, and ask again alone on a doubt** | **0** | **0** | **1.1 s; 1.6 s** |
| The first goes alone, and then compare | 12, and 0 after the third fix below | 0 | 1.9 s; 2.0 s |

One at a time is not even sound: the script's own call still goes beside a guess, unless it waits for it, and no rule on width sees a limit on the rate. Sending a known request again as a
canary in each burst would need no guess about content. It was not built, since it asks again for a result that was consumed, and needs a server whose answers never vary.

The six workloads that search, with `benchmarks/speedup.py --no-twins --work 0.25 --jobs 3` on three cores of a shared machine. All answers were right.

| | Speedup | `fact_check` | `ticket_triage` |
|---|---|---|---|
| Neither rule | 4.94x, 5.03x | 15.1 s, 14.2 s | 10.4 s, 10.6 s |
| Comparing, and side effects that wait | 4.91x, 5.47x | 15.0 s, 14.4 s | 10.6 s, 10.5 s |
| One lookup at a time | 4.35x | 20.6 s | 14.4 s |

The 5.47x owes its lead to one lucky run of `screening`. A first round, at a load average of 300, gave 3.72x, 4.12x and 3.53x.

The shadow gets an answer at once, and only the save waits, as it already did for a lookup that may go stale. So the verdict is given when the script reaches the call, with the most evidence.

What went wrong on the way:

1. The first guess of a burst was trusted as if it had come alone. Requests that leave together arrive in any order, so the busy page became the model: 32 of 168 loops were wrong, with the next fault.
2. A repeated answer was doubted only if it filled the upper part of the burst. Shuffled arrivals hid that. Any repeat is now doubted, until two have proved true.
3. With one other answer to go by, a busy page that took the usual time passed before its twins came. Such an answer now waits for a second neighbour.
4. The first answer, whose head the script had before any guess left, was never learnt from.
5. One made-up word with no digit gave an answer a form of its own, and the 22 others were doubted for being alike. That cost two or three requests in a run of `deep_research`.

False alarms in 40 lookups of 0.7 s: one more request if a third of the results are empty (2.2 s in all), two for a few labels (3.0 s), and five for a calendar whose every answer says "busy" (8.7 s).

This is evidence, and no proof. A single stand-in that takes the usual time and has the form of an answer gets through, and so does a marked function whose requests the runtime does not see.

## Side effects

A 500 beside guesses looks like the server's own, so any rule that judges it afterwards is wrong at one server or parks at another (one-account-of-guesses.md). The way out is not to be beside them.

| Rule | The server fails when full | It fails once by itself |
|---|---|---|
| None | A write is lost | Right |
| Park at any failure beside guesses | Parks | Parks for nothing |
| **Wait for the run's early lookups there, and judge by evidence if that takes too long** | **Right** | **Right** |

This makes a needed call wait for guesses, so it is kept narrow: only the run's own lookups, only where no quota is declared, only until side effects have succeeded there among as many guesses, and only
until the run is 2 s behind plain Python. With lookups of 4 s the wait ran out. The run then parked, or got all ten writes through if the script retried. Model calls are not waited for, since they take too long.

## What a model that had not written it found

**The wait could cost time that the run never had.** Beside wrong guesses, or the copies that follow an unmarked POST, a run lost 2 s. It also spent all that it had gained, since a side effect that always
waits never learns that the server bears guesses. On a virtual clock, for loops of one lookup and one POST:

| Lookups; how far ahead | No wait | Wait until 2 s behind |
|---|---|---|
| 300 of 0.5 to 1.2 s; all | 4.8 s | 8.2 s |
| The same; 30 | 11.7 s | 16.4 s |
| 60 of 2 to 6 s; 10 | 30.5 s | 37.7 s |

A run's side effects now wait for 2 s in all, until one has failed beside guesses. So a long loop at a server that does fail when full can park, unless the script retries.
A longer wait is paid from gained time, less what a fan has gained, which does not add up.
Spending only gained time, 3% of the run's age, or time on lookups with odds of 1 was built and taken out again. Against a server that misbehaves at random, 2 of 10 runs then parked at a failure that was
the server's own, beside copies of lookups. So a run can still lose 2 s to wrong guesses. Keeping such guesses back after a run's first side effect at that host would need no wait, and is untried.

**False alarms cost more on uneven answers than the figures above say.** Virtual clock, 60 lookups with a median of 1 s, all answers right:

| Answers; spread of the latency (sigma of its log) | In order | Not compared | Compared |
|---|---|---|---|
| Pages of very different sizes; 0.3, 0.8 | 68 s, 105 s | 3.5 s, 9.6 s | 6.0 s, 14.2 s |
| 0 to 10 search results; 0.3, 0.8 | 68 s, 105 s | 3.5 s, 9.6 s | 7.3 s, 19.1 s |

Each took one to three more requests, which go one by one after the others have ended. A shorter wait would let busy pages through, so it stays.

**Two smaller faults.** A lookup in doubt went again with the shadow's headers after the script had reached it. And after stray refusals, a refused guess went again at once, before its `Retry-After`:
11 times in 120 calls. The test of any schedule had been loosened for that rule, and now works out from the events alone which refusals must stop the guesses.

The restart for a blamed stream worked on a real cluster with the openai SDK, for loud and silent cuts. No side effect was repeated, and a run that had printed or acted on the start parked.
