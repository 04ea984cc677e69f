# A call's cost with hundreds in flight

## The problem

An eval loop under `asyncio.gather` with 600 requests of 1 s in flight took 40 s where Python took 4, and scored hundreds of healthy calls as timed out.
Each request of a task has a thread, since an exchange blocks. A call cost the script 15 to 30 ms of CPU, and more as the width grew.

All figures are single runs of `benchmarks/wide.py` (three rounds, aiohttp unless said) on three cores of a virtual machine that others kept busy, at first with a full
run of the suite. So they show sizes only. Counts of system calls and of wakeups do not depend on that.

## What each change gained

Each row adds to those above it. No change was timed alone against the start.

| Change | 100 in flight | Wider |
|---|---|---|
| Before | 21 ms a call | 300: 21 ms, 26 s |
| A message wakes only its own waiter, and a crowd does not poll for a snapshot | 14 ms | 600: 15 ms, 46 s |
| The main thread's frame is found without taking every thread's, and the runtime's own timers skip the wrapper of `call_at` | 9.6 ms | 300: 11 ms, 21 s |
| The loop makes way for a new thread, woken waiters wake each other in a chain, a whole answer needs no second trip, and the baton's line looks at /proc only so often | 6.8 ms | 600: 4.9 ms, 19 s |
| The same code, once the suite had left the cores | 4.8 ms, 4.0 s | 600: 3.9 ms, 7.6 s |

| At the end | Python | Before | After |
|---|---|---|---|
| 100 | 3.6 s | 7.7 s | 4.3 s |
| 300 | 3.7 s | 26 s | 5.4 s |
| 600 | 4.1 s | 40 s, with timeouts | 9.4 s |
| 2,000 | 6.1 s | Not run | 55 s, all right |
| 300 POSTs | 3.7 s | 25 s | 5.8 s |
| 300 by httpx | 4.5 s | 26 s, 343 timeouts | 7.1 s |
| 300 by OpenAI's SDK | 6.6 s | 53 s, 531 timeouts | 9.3 s |
| 300 marked tools | 3.7 s | 30 s, 608 timeouts | 7.4 s |
| 300 threads | 4.5 s | 37 s | 8.9 s |

The runs before had the busier machine.

## What was wrong in the first guess

The profile blamed the wakeups and the frames, and those were only half. The rest was contention. Every system call gives up the interpreter, so runnable threads pass it to
and fro, and each that waits for it wakes every 5 ms. Hence the rule that in a crowd one thread runs at a time. With fewer than 16 tasks waiting, threads start as they did.

Several lines of waiters looked again once a second, unrung. That is a cost for each call that grows with the line, so the interval now grows with it. Tasks that waited
for a slot each polled every millisecond, and now only the front of the line does.

A timer that ran out on a task awaiting its own request was taken to wait on an unknown object, and searched every task's variables: 50 ms for each timer, which made
the others late. Such a task is now known to wait for its request, and with over 64 late calls nothing is searched.

## Replay

A replay is traced, and here each system call cost 0.13 ms. A replayed call made 97, and took 15 ms, down from about 20.

| Change | System calls | 800 calls |
|---|---|---|
| Before these | 85 to 97 | 11 to 13 s |
| The loop makes way until a saved answer is fetched | The 41 for locks become 5, in the first burst | No gain by itself |
| Spare threads are used again, the running task is found without `getpid`, and one waiter in a crowd reads the CPU clocks | 55 | 9.5 s |
| The next in line is rung without the loop's pipe | 50 | 8.0 s |

With the tracer and the script on one core, the first row took 6.5 s. That was not built, since a script can see its affinity and its children inherit it.

## What stands in the way

Promise 5 is not kept at these widths. A call still costs 3 to 4 ms more than under Python, spread over some sixty functions with none above 4%, and the script's one core
is full at about 250 calls a second. At 2,000 in flight, the collector and the timers that run out and are held take nearly half, and a call costs 7 ms.
Replay, at about 10 ms a call, beats asking again only up to about 100 calls of 1 s at once. That of POSTs and of wide thread pools takes 21 and 24 ms a call.

An exchange that runs on the loop's own thread would save the thread and its handovers. It was not tried: the step engine tells ordered steps from others by their thread.

Counted by a profile hook over all threads, a replay of 20 requests at once makes 89,000 calls and returns, where plain Python makes 31,000 to ask them.

## Why replay was left as it is

These are at `97f7222e`, on four cores of a busy machine. The script gathers calls of 1 s through aiohttp, and is killed after the last. Times are from the command's start.

| Calls | At once | Python asks | Two replays | CPU of the script | CPU of the tracer |
|---|---|---|---|---|---|
| 1,000 | 100 | 10.3 s | 8.2 and 7.7 s | 4.8 and 4.5 s | 6.8 and 6.6 s |
| 2,000 | 400 | 6.2 s | 18.2 and 15.3 s | 10.1 and 8.6 s | 14.4 and 12.9 s |

So replay does 110 to 130 calls a second at either width. The tracer's CPU is mostly its polling. A replayed call makes about 55 system calls: 16 of `getpid`, most of them inside Python 3.11's asyncio,
9 of `epoll_wait`, 9 for locks and 5 of `getrusage`. About ten could go without a change of meaning, which would not close the gap, so that was not built. Nor would a free tracer close it:
the untraced live run of the second row took 6.4 s of the script's CPU, which is already more than Python takes to ask. Only an exchange with no thread of its own can, and that changes how steps are ordered.
