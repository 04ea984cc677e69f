# Losing a machine in seconds

**Problem.** A lost runner cost its runs 10 s, a lost gateway 6 to 15 s, and a lost primary 4 to 6 s. A slow node kept its runs for good, and a
runner that was told to stop kept its runs until it lost power. The timeouts could not simply be cut, since a wrong verdict can park a side effect.

The figures are from `benchmarks/fault_table.py`: 60 chains, 18 nodes in network namespaces, on four cores of a shared 32-core machine whose
load average was 35 to 120. Each is one run.

## Where the time went

Seconds from the fault, by the nodes' logs (`--logs`).

| | Before | After | Floor |
|---|---|---|---|
| Runner: noticed | 7.8 to 8.1 | 1.6 to 1.8 | 1.0 |
| Fenced, and its record read | under 0.1 more | the same | two commits |
| May start elsewhere | at once | 0.5 more | 2.0 in all: a script's lease on shared files |
| Start, imports and replay, of 17 to 21 scripts | 1.4 to 3 more | 0.3 to 0.9 more | CPU: about 0.15 s each |
| Gateway: noticed and fenced | 3.9 | 1.6 | 1.0 |
| Primary: noticed | 2.7 | 1.2 | 1.0 |
| The key taken, the vote, the promotion | 0.5 more | 0.6 more | about 0.3 |
| Gateways look for it | at 3.1 to 3.5 | from 1.3 | before it is there |
| Zone: its gateways fenced | 6.0 | 2.0; 2.5 with etcd's leader | with the first commit |

Nearly all of it was noticing. We had expected imports to matter, but the interpreters were warm. The runner's 8 s was the allowance for a crowded
machine or a runner that has lately been late, so a cluster got the long timeout just when it was busy.

## Telling a lost node from a starved one

| Option | Verdict |
|---|---|
| Shorter timeouts | Not built. Any number can be starved past. |
| A timeout that follows the jitter | We had it. It is what gave 8 s. |
| Runners report a silent gateway sooner | Not built. It needs beats on every link, which grow as runners times gateways. |
| Ask the other kernel | Taken. It answers however starved the process is. |

A runner has no port, so its gateway sends it something and reads `TCP_INFO`. Gateways have no connection to each other, so they knock at a port, and
only while a beat is late. Standbys knock at the primary all the time: beginning when a held poll is overdue would by calculation gain 0.65 s, not 1.4.
A kernel also answers for a stopped process, so on one machine the table of processes is asked too. A process that is stopped on another
machine gets the old timeouts. A port that has never opened is no evidence, since a firewall may be in the way.

Each detector acts on its own fault, so each row is its gain alone. This was while gateways still sent every call.

| Seconds lost: median, most | Before | After |
|---|---|---|
| `unplug:runner` | 9.4, 11.1 | 2.5, 3.0 |
| `unplug:gateway` | 5.6, 7.8 | 2.8, 4.5 |
| `unplug:primary`, with the gateways' earlier search | 2.6, 4.4 | 1.0, 2.3 |
| `unplug:zone` | 4.2, 12.4 | 4.4, 10.2 |

Calls took 2 s before and 2.4 s after, since 2 s fell into step with the stutter of `slow` and hid its cost. The zone gained little: its runs
then waited for the lost gateways' slots. [benchmarks.md](../docs/benchmarks.md#what-failures-cost) has the figures now that runners send calls. A gateway's loss
became cheaper by that, and a runner's dearer: its calls are asked again, and their slots stay taken for 30 s.

The price of the detectors is that a break in the network of 1 s now costs a failover, and one of 2.5 s restarts a runner's scripts.

A log also showed a deadlock, between raising the epochs of a lost runner's runs and a save. PostgreSQL takes a second to find one. Both now lock in one order.

With 180 chains of 4 s calls on one host, and a runner stopped by a signal, its runs still lost 17 to 20 s. We blamed the full cores, and that was only a part.
They were assigned after 2.7 s, and started after 14. Samples of the other runners' stacks showed their event loops in `flock` and `close` all that time, at 3% of a core:
each script tried 20 times for the folder that its frozen predecessor held. There are now six tries, on a thread. The runs that stayed then lost at most 2.2 s
in place of 5.6 to 8.6, but the restarted ones still 14.3 s, at a load average of 160. The rest was not traced. Most of them had gone to two of the five runners.
With 60 such chains, a stopped zone cost the restarted runs 10.7 s and at most 12.6, and the others at most 6.7. So the aims of 4 s for a runner and 10 s for a zone are missed.

Not built: starting a standby's script before the verdict, which would need a second kind of attempt to gain under a second; and skipping the half second
for scripts that seem to have changed no shared file, since the note of a first change may be among those that were lost.

## Slow nodes

Each node times its own timers, and adds the kernel's round trip to its nearest peer. Pinging each runner would again grow with the links.
A probe that sleeps and works a little, on the same cores at a load average near 100, saw a mean wait of at most 0.007 s in 977 periods, and no stall
over 0.12 s. A node that runs for a tenth of each second has 0.4 s. The limit is 0.1 s. The first rule wanted four slow periods in a row, which
misses a node that stops for every other second. It is now three of five.

Runs on a slow runner were delayed until they ended, 27 s later. Now they are at full speed after 6.0 to 8.3 s, and on a slow gateway after 4.5 to 6.6 s.
A node that is slowed smoothly, as by a CPU quota with a short period, is not seen.

A script leaves a runner only by a resume, which can park. So one that is known to risk that stays, and one that has computed for long bears a slow runner for as long.
`cluster stop` and `restart` keep draining, by SIGINT, since they have the time.

## The lease

It went from 30 s to 15 s, and each gateway now says how long its own is, so nodes that differ are safe together. It decides only when a silent
gateway's slots are free, and no takeover. Ten seconds would leave too little slack for a failover that needs a second election.

## The clash of ports

A block of ports was reserved by a link in `$TMPDIR`. From reading, that failed in three ways: commands with different folders or users did not see each other,
two could both replace one dangling link, and once all blocks were reserved any that looked free was taken. Which of them had struck is not known.
The chooser now also holds an abstract socket, which all who share the ports can see.

## The rules in detail at `a2847cd`

A gateway claims a run from [the queue](../docs/runs.md), which raises the run's *epoch*. The store refuses an older epoch's
writes, except for what became of a side effect, and that only while its intent stands. A gateway claims runs until they make
its timers 10 ms late, and always 50.

A run under a deleted run's id goes on from that run's last epoch, which the store remembers for 30 days. A client's request names
the run as the client saw it. So a copy that reaches the store late brings back, stops or deletes nothing, and of two settlements the
second is refused.

A node is *absent* if its kernel has answered no packet for a second, or if it is on the observer's machine and a signal has stopped it.
A node that is short of CPU is neither. It is *slow* if, in 3 of the last 5 s, its machine or network has kept each message waiting for 0.1 s on average.

| Event | Noticed | Then |
|---|---|---|
| A runner dies | At once | Its runs resume elsewhere under the same gateway, which asks their unfinished reads again |
| A runner's connection breaks | At once | Its scripts go on if it calls again within 2.5 s. By then they have stopped changing shared files |
| A runner is absent | After 2 s | Its runs resume elsewhere half a second later, in another zone if one has room |
| A runner is silent otherwise | After 2 s | Its guesses drop. It counts as dead after 3 s, or up to 8 s if it has lately been late or its machine is crowded |
| A runner is too short of CPU to beat | After 2 s | Its guesses drop and it gets no new runs. A thread of its own says that it is only behind, for up to 5 minutes |
| A runner gets SIGTERM | At once | Each script resumes elsewhere as soon as it is in no side effect and no call of its own. One with a [doubt](../docs/resume.md#doubts), a background process or changes outside its folder stays to finish, as all do on SIGINT or if no runner has room |
| A runner is slow | After 3 s | The same, for each script that is waiting and has used less CPU time than the runner has been slow for. A script that cannot be replayed then parks, as after a crash |
| A gateway dies, and another is on its machine or it is restarted | Within 0.5 s | Its scripts move |
| A gateway is paused, cut off, or dies elsewhere | After 2 s if it is absent or its port is closed; after 3 s if two runners miss it too; else after 5 s in which the store worked | Its scripts move. If it comes back, it lets go of them before it sends anything |
| A gateway gets SIGTERM | | It starts no guesses, and moves each script once the calls that it sends itself have ended, or after 15 s. A stream among those gets 14 minutes, or 120 s for a GET. If the store is silent for 30 s, it exits as if it had crashed |
| The last gateway gets SIGTERM | | It lets go of each script before its next call or command, and after 120 s anywhere |
| A gateway's timers stay 20 ms late, with its core full | After 2 s | It moves a tenth of its runs to gateways that have fewer, and room |
| A gateway is slow | After 3 s | It moves all its runs to gateways that are not |
| The store stalls | | Calls go on for 15 s, each once its runner has said that the script has not moved. Their results wait to be saved |

A run fails after 6 strikes with no new step or output, or 100 crashes in all. A lost runner is one strike, and a script that is
killed or cannot start is two. Restarts back off from the second strike. `lookahead resume` tries it again.

## The figures before tryouts

By `python benchmarks/fault_table.py --calls 11`: 60 chains of 2.4 s calls, on four cores of a busy machine, from one run each.
[load-figures.md](load-figures.md#results) has failures under a full load.

| Fault | Runs delayed | Seconds lost: median, most | All at full speed after |
|---|---|---|---|
| The runner with 21 of the runs is lost | 41 | 2.9, 8.6 | 16 s |
| A gateway is lost | 8 | 1.0, 1.5 | 1.7 s |
| The primary is lost | 51 | 1.2, 2.4 | 2.9 s |
| A zone is lost, with the primary and half of the scripts | 60 | 6.9, 13.8 | 22 s |
| A runner runs for a tenth of each second | 14 | 1.6, 2.5 | 6.0 s |
| A gateway does | 15 | 1.1, 2.2 | 4.5 s |
| The runner with 29 of the runs gets SIGTERM | 30 | 3.6, 5.5 | 6.6 s |

A lost runner's calls are asked again, and keep their slots for 30 s. In the two rows with such calls, those were more than the quota's spare quarter.

With 2,000 scripts cut off at once and 128 cores left (`benchmarks/failures.py deaths`), their guesses' slots were free in 2.1 s, and all
were running again in 9.7 s.
