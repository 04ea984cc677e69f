# Keeping teams' scripts apart

## The problem

Every script ran as the runner's user, with only `cluster.toml` and the store's settings covered. It could read another run's folder, signal
its processes, and edit the packages that the next run would load. A list of things to hide cannot close that, so a team's script now gets
a list of things to see.

## Options

| Option | Outcome |
|---|---|
| bubblewrap around each script | Not built. It starts a new program, which loses the warm interpreter: a script on `openai` is ready in 583 ms under `python`, and in 46 ms as a fork. |
| bubblewrap around the zygote, and our own code around each fork | Not built. The inner code is needed anyway, and it builds the outer walls too. |
| Landlock's scopes, with no namespace of process ids | Not built. They need Linux 6.12, leave `/proc` listing everything, and would cut shadows off from their agent's abstract socket. |
| Walls around the fork alone | Dropped on paper. A zygote obeys the run's `PYTHONPATH` and `LD_PRELOAD`, so a team's `sitecustomize` would run outside. |
| **Walls around the zygote, and narrower ones around each fork** | Chosen. A zygote that has loaded nothing of a team's serves all teams, or fifty teams would need fifty, at 0.5 to 0.7 s and 27 MB or more each. |

## What it costs

An empty script on a real runner with a stand-in gateway, 80 of each in turn, three times. The machine was shared, with a load of 130 on 32 cores.

| Milliseconds | No team | A team's |
|---|---|---|
| From assignment to the first line: median | 28.4, 29.3, 29.8 | 39.1, 39.3, 37.3 |
| The same: least | 20.7, 18.9, 20.9 | 25.9, 25.2, 25.5 |
| CPU for the whole run | 61, 63, 64 | 70, 72, 70 |

`benchmarks/warm_start.py` gave 56 and 67 ms with `httpx`, 46 and 50 ms with `openai`, and equal private memory. Its row with no library gave 147 and 258 ms
while other clusters were stopping. `benchmarks/replace_runners.py`, with a whole cluster and six runners on three cores, gave 218 and 277 ms from submit to result.

## What was not obvious

- **A folder's descriptor leads out,** through `..`. The keeper used to get the lock on the run's folder. A team's run is moved to a path of its own instead.
- **The runner is a deputy.** It reads the folder afterwards, and reads what uv writes. A link left there would have had it read its own files for the team.
- **Abstract sockets ignore all of these namespaces.** The agent now checks its peer's namespace. A forked child cannot, since everyone outside has id 0 for it,
  so its address is the hash of the one from which the agent will call.
- **Root without capabilities still owns `/proc/sys`.** So a root runner's scripts become `nobody`.
- **Replay recognises a process id by its value.** With an id of 2, every 2 in a file would have been one. Ids inside start at a large random number.
- **fanotify is not allowed inside.** The keeper compares listings of the run's own small file system instead, which needs no capability.
- **An old wrong answer became common.** A resume parked over a command's lost file only at its next call. With no further call, the script met
  `FileNotFoundError`. That used to take another machine. It now parks at the first unrecorded use of any file, and at the end.

## Resumes

`benchmarks/resume/check.py --team --only cluster` on batches 1 and 2 gave 56 right, 21 parked and none wrong, before that last fix. At least four parks came
from a fault that was mended during the run: the cover over a secret inside a shared folder was writable. Seven are the price of the walls: the runner died
while the script was changing a shared folder, and the next attempt cannot see that the last one is dead. A gateway often knows that, and [now says so](what-a-node-believes.md).
One is a command's file in `/tmp`.

## The network

Only the last option was built.

| Option | Outcome |
|---|---|
| A seccomp listener that judges each `connect` | A process can have only one listener, and the shadow's sandbox needs it. Another thread can also change the address after the check. |
| Landlock | It judges ports, and not addresses. |
| Rules on the machine's own firewall, by user or control group | They need root, and outlive the runner. |
| A forwarder of our own | It would have to accept a connection before it knows whether the server does. |
| A namespace for each script | A team's `sitecustomize` runs before it is made. |
| **A namespace around each zygote and build, with slirp4netns and nftables** | It needs no privilege. A shared zygote would share its loopback, so each team has its own. |

A cluster whose gateways listen only on loopback is left open by default. Its teams are on that machine, so there is nothing to keep from them, and the tutorial's servers are there.
