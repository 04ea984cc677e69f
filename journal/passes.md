# What a pass costs

## The problem
A pass runs the rest of the script again whenever a result arrives that something waits on. The first version spent
1 to 5 s of CPU on a script of 100 calls, and a pass took 30 to 200 ms, which is added to every step of every chain.

All figures are single runs on a machine that was shared with other work (load average 25 to 60), so they are high.

## Steps
| Version | A late pass of the beam search (38 calls) | A late pass of ticket triage (120 calls) | Shadow CPU for ticket triage |
|---|---|---|---|
| A fork for each pass | 41 to 67 ms, 2,300 page faults | | 2.97 s |
| No `id()` and no recorded clocks in the interpreter (02bf205) | 32 to 52 ms, 2,100 faults | | 2.48 s |
| One process, which undoes each pass (9a10a3f) | 26 to 44 ms | 70 to 99 ms, 150 faults | |
| Functions that only make one call are skipped (b318ec0) | | 19 to 40 ms | 1.73 s |

**The wrong guess** was that page faults were the cost: 2,000 of them on a virtual machine should be 20 ms. Undoing
removed nine tenths of them and a quarter of the time. The profile then showed no hot spot, only 14 interpreted calls
for each tool call, nearly all inside the script's own `ask` wrapper and the tool's body.

Later passes only know more than earlier ones. So a function that changed nothing, met no unknown branch and made one
call will do the same again, and the next pass just counts the call. That needs memory which outlives a pass, and so
the undoing stayed. A pass that makes a change that cannot be undone is the last of its process, which is the first
design again. If sure calls turn out wrong after a reuse, the run goes back to a fork for each pass.

What is left is mostly building each request once and parsing each response once, at about 1.5 ms each with httpx.

## When to run one
A pass reports the sets of results that would let it get further, and the next runs only when one set is whole. After
a pass the agent rests for as long as it took, or four times that while the real thread is busy. A script that has not
earned its passes with early calls gets a rest of 150 times.

## Idle priority was not idle
Snapshots first began a session of their own, to be out of reach of Ctrl-C. With 300 wide scripts on 8 cores, shadows
took 30% to 50% of a core each and the scripts starved. Linux's autogroups give every session an equal share, and idle
priority counts only inside one. A snapshot now has its own process group in the script's session. Guesses that were
only proposed also earned passes, though the quota never let them start; now only those that have ended do.

True idle priority then failed the other way. At a load average of 100 on 32 cores the workloads fell to 3.3x, with
screening at 37 s for its usual 10. Passes are short and budgeted, so they now run at niceness 10, and only local work,
which is neither, is left to idle cores.

Idle priority still does not yield to other sessions. Twenty chains with local work on two cores took 1.58x the plain
time, as each shadow did its script's work over again for no gain. Local work now stops once it has cost more than the
run has saved, which gave 1.30x (one pair each). The rest is start-up, on cores that had no time to spare.

## Three ways to spend less, of which one stayed
Trials (see [reach.md](reach.md)) nearly doubled the shadow's CPU, and on half the scripts they found nothing. Eleven
workloads and 34 scripts written blind, no local work, one run each on a busy machine, so speedups are good to about 2%:

| | Speedup | CPU of passes, of trials | Calls found by trials that came true |
|---|---|---|---|
| No trials | 4.71x | | |
| **Trials within 2% of the time saved** | 4.87x | 51 s, 42 s | 96 |
| A place is left alone after rounds that found nothing ([patch](trial-backoff.patch)) | 4.79x | 50 s, 31 s | 68 |
| Trials past the first six are paid for by what they find | 4.74x | 53 s, 29 s | 47 |
| The same, and an early result waits up to 8% of a call for others to share its pass | 4.75x | 49 s, 28 s | 67 |

I expected a run's first empty rounds to mark it as hopeless. But the rounds that pay come late, when one straggler is
left, so each saving lost at least its share of the gain. Speed comes first, and trials kept their budget.

What stayed concerns local work. Contract extraction computed 23 checksums a second time, only to start its last call one
call's time sooner. Now each waiting call is shared out among all that it waits on, and a piece of work is done only if
it costs less than twice the time that its share brings forward. That took the script's repeated work from 7.6 s to 4.6 s.

## A counter in the wrapper
Skipping a function needed it to change nothing. Once the benchmark's tools kept the last request's id in a global, as real
wrappers keep a count of tokens, nothing was skipped and passes took three times as long. A store of a plain value, or a
`+=`, is now noted and done again when the function is skipped.

The first version redid a store on any object that the pass had not made itself. But an instance's `__dict__` is made by
CPython, so the store went to the last pass's object, and product_listings sent 13 calls twice. Every answer was right and
every test passed; a sweep for wrong calls with odds of 100% showed it. An object now has to be met by two passes first.

## Later steps
[cpu.md](cpu.md) has the CPU of the whole product, and the skipping that was added for it.
