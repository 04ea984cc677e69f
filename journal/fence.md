# Fencing sends that have no record

## The problem

Replay runs all of a script's Python again. A send that no adapter records would then go out twice. Python's audit
events tell of its own sockets, but libpq, libcurl and `system()` called from C raise none: with audit events alone, a
psycopg insert was repeated with no park. The fence has to hold for libraries that nobody has listed, and a run that
never crashes must not change or slow.

## Options, measured

One process, three alternating runs of each, on a 32-core virtual machine at a load of 4 to 8. The figures are medians.

| Option | `getppid` | `send` + `recv` | `import openai` | What else changes |
|---|---|---|---|---|
| No fence | 0.4 µs | 3.0 µs | 0.66 s | |
| seccomp with a supervisor, in every attempt | 0.4 µs | 15 µs | 0.66 s | `NoNewPrivs` is set, so `sudo` fails. A daemon that outlives the supervisor gets `ENOSYS`. |
| The same, in resumed attempts only | the same | the same | the same | The same two, for the whole rest of a resumed run, since a filter cannot be removed. |
| `ptrace` during replay only | 141 µs | 313 µs | 2.56 s | Nothing once it has left. |
| The same, with a tracer that polls for 200 µs before it sleeps (chosen) | 53 µs | 136 µs | 1.57 s | Nothing once it has left. |
| The same, with script and tracer pinned to one core | 29 µs | 68 µs | 1.04 s | The script sees one core, and libraries size their pools by that. |

seccomp on resumed attempts looked like the answer, and is much the cheapest. But a resumed run has to equal plain
Python too, and there a `sudo` after the resume fails with an ordinary error, which the script takes for a result.
`ptrace` is the only one that can be taken off again. Its cost falls on replay alone: about 50 µs for each system call,
which is 1 s for a script that imports a large SDK. A warm interpreter has made those imports before the tracer comes.

Most of a stop's cost was waking an idle core, which I had not expected. Polling removes one of the two wake-ups.

Not built, and why:

| Option | Why not |
|---|---|
| `LD_PRELOAD`, or patching the C library | It needs a compiler or machine code, and misses libraries that make system calls themselves. |
| A rehearsal of replay in a fork under seccomp | Replay would run twice, with its changes to files. |
| Parking whenever a loaded library imports `connect` | Any library that links OpenSSL or an S3 client does, whether or not it is used. |

## Why the first attempt need not hear C

Safety needs no record of the first attempt's C sends. Up to its first new step, a resumed attempt runs only code that
may have run before, so any send there may be a repeat. The price is one needless park: a script whose first send from C
comes just after the crash, before any further step. Python's own sends are recorded beforehand, and are spared that.

Threads blur "first new step": one thread may reach it while another has only just been given its last recorded result.
So the tracer leaves only when no recorded step is left, and [stays with each thread that is still at work](watching-c-code.md).

## Parking from inside C

The tracer cannot park the run itself, since that takes the script's link and files. A watcher thread in the script
would hang whenever the C code holds the GIL. Failing the call would let the script act on an error that it never had.
So the tracer cancels the call and signals that very thread, whose handler is a `ctypes` callback. It takes the GIL, or
has it already, and parks with the script's own line on the stack. The C library's `fork` holds the allocator's locks,
so there the signal waits for the thread's next system call.

## What it does not see

- Writes to shared memory, and to a socket that the script inherited.
- For the order of early reads only: a connection that C code opens and closes between two steps.
- Where `ptrace` is forbidden, C sends are known only by connections that were open at a step. A run that had one parks.
  Another run says that it resumes without the tracer.
