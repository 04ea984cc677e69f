# Whose request it is

The shadow had sent side effects in four new ways, after earlier ones were mended case by case. All came from trusting a context variable,
which tasks, threads and iterators carry off.

## The rule

`ShadowRuntime._marks` is the one place where a request of a pass or a lane leaves. There `coverage.covers` asks for proof that the request is on the
tool's own stack. It must be in the tool's thread, in its task or one whose end would wake it, and below no frame of an iterable that the tool was given.
Otherwise only a route's mark lets it go.

Two things cannot be seen there, and have one place each.

- A pass runs a coroutine where it is made, so its stack says nothing. `State.ahead_of_await` decides for all of them, by whether every path awaits it.
- A shadow inherits the real thread's drivers of generators. `wrappers._keep_shadows_out` stops any that is not a prefetch tool's with plain arguments.

Snapshots import nothing. Their nursery does, under the filter of passes.

## Tried and not tried

- To raise in the driver was not enough. Its generator was freed, and a lane ran the `finally` under the outer mark.
- The first run of nine generated scripts found one more case, [a nested tool's lazy argument](bugs/lazy_argument_of_nested_tool.md).
- To stop a tool's guesses once one is seen again as a side effect was not built, since it acts only after the first repeat.
- To import on a thread with its own filter would save the nursery's fork. It was not built: packages that set signal handlers fail off the main thread.

## Cost

An unmarked request that a library's thread makes for a tool no longer starts early. A mark on its route brings that back.

The twelve workloads kept their overlap through this and the other fixes of early calls: 4.67x after, and 3.98x at 86da5a3f, with no wrong answer.
Each is one run on three cores of a very busy machine, so the difference means nothing.
