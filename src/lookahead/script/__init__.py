"""What runs in the script's own process, on its real thread. It is quick to import.

A resume runs all of the script's Python again, tools' bodies too. Only what crosses the boundary of the process is
recorded: what the script is told, so that it can be told again, and what it does, so that this is not done again. If
replay would do anything else than the run did, the run is parked first. What replay could get wrong
unseen is not modelled: the live run saves one of its `doubts`, and a resume that finds it parks.

`boot` starts the script, and `runtime` builds the parts. `replay` holds the one engine that decides whether a step is
made, replayed, repeated or parked. The other folders are adapters: each notices one way of reaching the world, and
says what was asked and how to do it. An adapter is given the engine's `Steps`, the run's `Home` and those other parts
that it uses, and never the runtime. `liaison` speaks to the agent, and `journal` writes the record's entries.

    replay/    the step engine, and the position of each thread in the record
    calls/     a tool call's states, its wrappers, and the check that it ends as it did
    boundary/  HTTP, other crossings, drivers, and the fence against whatever else could send
    files/     the file system and SQLite
    children/  subprocesses
    inputs/    clocks, randomness and standard input
    output/    what the script prints
    threads/   the names of threads and tasks, and their order on replay
    ordering/  what a lookup has to wait for before it may start early
"""
