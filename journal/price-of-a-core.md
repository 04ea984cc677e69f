# The price of a core

## The problem
Seventeen constants rationed a shadow's CPU, whatever the machine had free. One that had used its first 0.15 s before it saved
anything rested for up to 5 s beside idle cores. On a runner with full cores, all shadows stopped alike.

## The rule
A second of CPU costs some seconds of waiting: 0.02 on idle cores, and 2 more times the square of the processes that wait for
each core. A shadow goes on while what it has saved, and may yet save, covers its CPU. The rest between passes is the one that makes the
cost of CPU and of late finds least. The odds of a find are kept for each line of the script, so a chain's shadow rests ever longer and
gives up its snapshot, and is back at once at a new line. The limits on holding up the real thread with forks, and on passes under a
full quota, stay as they were: neither is about cores.

Only a runner's own scripts and shadows set the price. A local run always pays that of idle cores, and leaves the rest to its niceness.

## On full cores
66 arrivals in 120 s of the realistic profile, at a fifth of real time, on a runner with two cores. So 240 s of CPU are to be
had, and in order the scripts take 169 to 194 s. One run each, on a shared machine, with no wrong answer. Other work landed between
the rows, such as taking unmarked local work from forks before the third, so no row is one change's gain by itself.

| | Median | Worst | The runner's CPU |
|---|---|---|---|
| Before | 1.41x | 0.95x | 332 s |
| [Program order](program-order.md), the price, condensed streams | 2.29x | 0.96x | 285 s |
| A lull of under 10 s no longer makes cores free | 2.54x | 0.91x | 307 s |
| A pass is priced without its requests; chains give up sooner; admission by CPU | 3.22x | 0.98x | 260 s |
| The same again, against a new run in order | 3.21x | 0.946x | 276 s |
| The same while other programs took about three quarters of those cores, against the quiet run in order | 1.58x | 0.90x | 277 s |

On idle cores the twelve workloads went from 4.74x to 4.87x with the first step, and to 5.14x with all that had landed by the
last, for 6% extra model time. **The aim of 5.7x is missed.** With every branch foreseen and local work in order, that task allows 5.8x.

## Wrong guesses
- That fewer passes save much. map_reduce took 0.85 s for 6 passes and 1.12 s for 21: most goes on building each request and reading
  each answer, about 9 ms a call. Pricing a pass by all its CPU made rests far too long.
- That a profile would show a hot spot in that. The hottest function has 3%. A sampler that looked from outside blamed the
  clock for a quarter, probably since a process of low priority loses its core at system calls.
- That halving the odds is enough for a chain. Each of its lines starts afresh, and it still ran 54 passes for 104 calls.

## Not taken
The kernel's idle class for the whole shadow (`use_idle_cores_only` in place of `os.nice` in the sandbox) gave 2.55x, with the same worst
run of 0.98x. Passes keep their niceness, and only local work is in that class.

[Two passes at a time, the oldest script first](turns-for-passes.patch) gave 0.86x. Shadows that waited for a turn drove the price up, but
other programs also filled the cores in that run, so it settles nothing.

## Condensed streams
Events are joined as bytes, with no parser and no case for a provider, which covers server-sent events, JSON lines and AWS's frames.
Gemini's stream without `alt=sse` is one JSON array, and is left alone. A script that counts events, or stops in the middle of a stream, can waste one round
of guesses before the shadow gets streams as they came. A prototype for one dialect took 26% off the shadow's CPU by itself. That was not measured again.
