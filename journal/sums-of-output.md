# Comparing all that has left the process

## The problem

Replay ordered the waits of threads, and each race that it missed was a wrong answer with exit code 0: a plain variable, a queue with two
takers, a count of polls, trio's tasks, randomness in C. Nothing caught those, because output was only sampled once there were threads, and open
files were not compared at all. Ordering one more kind of wait had been the fix many times, and had not converged.

## The rule

If replay makes again every call and every byte, the script is in a state that plain Python could have reached. So each thread has a length
and a checksum for each target, and replay parks at a difference. A missing wait now costs a park.

## Options

Only the last row was built. The others were dropped by reasoning.

| Option | Why not |
|---|---|
| A multiset of lines for each file, heard at the raw write | It needs no names of threads. But it passes a thread that writes the same lines in another order, and `print` makes two writes, which threads interleave. |
| `_CHUNK_SIZE = 1`, so that a hook on the buffer hears each write in its own thread | It moves the points at which a file is flushed. A replay that starts its first thread at another moment would then disagree with the marks of the file's size, and repeat bytes. It also reorders `print` and `sys.stdout.buffer.write`. |
| A `write` attribute on each file object | With a strong reference the file no longer closes when it is dropped. With a weak one, `open(path, "w").write(text)` loses its file. |
| Hooking every write from the start | A prototype took 3.4 µs for a write in place of 0.15. |
| Blocks until there is a second thread, then `write` replaced in its class | Chosen. |

Three details follow from that choice. The main thread's accounts begin at a recorded point, since a thread inside a skipped tool never comes
again. `csv.writer` keeps its file's `write`, so making one puts the hook in early. And only what has left a buffer is saved, so text that
died in one parks nothing.

An append's sum is saved before the bytes go. With sums only at steps, a line that differed after the last call was taken for another writer's,
and the file got both. A script without threads pays for that out of 1% of its time.

## Cost

Microseconds of CPU for a line of 40 bytes, from one run each on a busy machine. Holding writes and counting them in batches gave the last column.

| | Before | Counted one by one | In batches |
|---|---|---|---|
| No threads: a buffered `write` | 0.1 | 0.2 | 0.2 |
| No threads: `write` and `flush` | 2.0 | 6.9 | 4.0 |
| No threads: `print` | 0.3 | 0.5 | 0.3 |
| After a thread: a buffered `write` | 0.1 | 3.3 | 1.9 |
| After a thread: `write` and `flush` | 1.9 | 19 | 17 |
| After a thread: `print` | 0.4 | 8.1 | 4.4 |

Both rows with a flush also include the count of appended bytes that `files/appenders.py` keeps. Of the 27 scripts of `benchmarks/resume`
that use threads or tasks, 23 resume right locally and 4 park, none of them for its output.

## What the tests found

- Workers that share out a list may swap jobs on replay. Inside a tool, the account belongs to the call's recorded thread.
- A file that is named after the process id, or that a thread opened after a signal, need not be opened again. Its sums are due only if it is.
- A script that spins on a variable for a thread which replay holds back keeps the order waiting for ten minutes, since it counts as computing. That is older than this change, and remains [unless the awaited thread has ended](bugs/spin_for_ended_thread_stalls_resume.md).

## Standard error on a cluster

Matching lines by text dropped a new line that equalled an old one, and repeated a line with a duration in it. A plain count for each thread would
swallow a traceback after a warning that only the live run had printed. So the count is kept for each thread, step and place in the script.
Its note follows the write, so a crash between them repeats a line and loses none. Commands and C code cannot be counted, and keep the exact match.

## The last try

Deleting saved bytes would break the offsets of live readers. The last attempt's replay finds the ranges that it skipped anyway, so they go in
the run's ending, and no stored format changes. A property test over 30,000 histories of up to four tries first failed on the line break that is added
after half a line. That break is now a range of its own.
