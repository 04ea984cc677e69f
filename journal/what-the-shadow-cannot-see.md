# The shadow's own errors, brief waits in C, and named pipes

## Errors

A public program tested its model's code in a subclass of `Thread`. The shadow never called `run`, met an `AttributeError`, and the script's
`except Exception` sent 12 paid prompts that quoted it. Calling `run` fixes that script alone: a side effect that sets a global does the same.

Hiding every error from broad handlers would lose the retries after a parse fails, which are worth guessing. So an error is the shadow's own if it tells
of missing state, the script did not raise it, and the pass has left out a thread or a side effect that changes the heap. A handler that names `KeyError`
or `TypeError` is probing, and still sees those. The first version ended the worlds that had such an error, and lost all calls after the `try`. They
now go on with its names unknown, unless it may jump: a retry loop would otherwise guess another turn. The program now wastes no call, at 5.2x.

## Brief waits

A thread whose count of voluntary switches has risen between two calls has waited. The disk, the trail and the GIL raise that count too.

A first version counted switches only if a loaded library named a function that sleeps or connects. That test was always true. Libraries in Rust
all name `poll`, C++ brings `sleep`, and the runtime's own `cryptography` passes a narrower test too. It was removed, and the harmless causes are
told by their own counters. At a load average of 65, there was no false wait in 3,351 gaps of the twelve workloads, nor in 119 of a loop that prints, logs,
appends, commits to SQLite and uses pandas.

At a load average of 150, a script with no native package lost six early reads to a wait that it had not made, in a gap of 15 ms. A busy kernel also
takes the core at its own locks, and no counter shows that. So a switch now counts only once the script has something to wait with: an extension beyond
Python's and the runtime's three, cffi, a function from ctypes, a pipe or device that it opened, its standard input, a socket, a database or a child.
Asking for native code alone was tried first, and answered a lookup from before a brief read of a named pipe. The price is that a wait of under 50 ms on a
network file system no longer counts by itself. A script with a native package can still lose early lookups to a busy kernel, which costs only requests.

The converse is used too: a thread that never gave up its core has not waited, however much time its host took.

What stays open: nothing that the kernel counts tells a wait for the GIL from a wait in C, and an event loop sleeps at every turn. Counting those would
put the lookups of every threaded or async script in order. A write whose reply is there before its thread asks for it causes no switch at all.
So the list of native clients stays: those still make lookups run in order.

Any loaded extension counted at first, which took in every script on httpx or pydantic. On a machine at a load of 100, a script of three lookups then
got no early call in 6 runs of 24, and the key of the one failure that was traced showed a wait that the script had not made. So an extension now counts
only if the user's own modules name its package. One that is reached through a wrapper is missed, as it was in 0.3.0. A stretch in which the script
imports a module does not count either: with a copy of httpx beside the script, the first lookup was taken for a poll every time.

## Named pipes

C code in a pass could open a named pipe and drain it. A seccomp filter cannot see a path, and Landlock does not tell files by type.
A low limit on descriptors would refuse plain files too. A `SIGSYS` handler would run Python inside `malloc` and the loader.

Seccomp's notification is unfit for a live run, because a signal can break the waiting call, but that is harmless in a shadow. The snapshot answers for its
passes. In a prototype an `open` took 16 µs in place of 3, and importing the openai package took 0.62 to 0.82 s against 0.61 to 0.78 s, in three runs each.
