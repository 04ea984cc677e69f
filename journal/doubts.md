# Doubts

## The problem

0.3.0 had 60 open bugs in which a resume could differ unseen. The release before had tried an exact model of each rare case. That
added 12,000 lines to `script/`, and each model brought cases of its own.

## The decision

A live run saves `Doubt(kind, reason, line)` before it does what replay cannot reproduce, and `Undoubt(number)` once the danger has
passed. A resume that finds one open parks before the script's first line.

| Choice | Why |
|---|---|
| Set live, not found on replay | Only the live run sees the act. Replay often cannot tell that it has left anything out. |
| Numbered by position in the trail | A restore can append one without knowing the script's counters. |
| The settlement's key is `doubt.N`, and clears the first N | A doubt that is added between the park and the settlement has not been shown to the operator. |
| Read in a pass of their own, before the other entries | Settlements cut entries out of the record. A doubt must survive that. |
| Equal doubts share an entry, with a count of holders | A loop would otherwise pay a round trip to the store each time. |
| `verify` ignores them | It changes nothing, and reports a difference anyway. |

## Destructors at exit

Three ways were weighed for a global's `__del__`, which runs after the record has ended.

- Run them inside the record, as is done when a child is alive. Python has taken `open` out of the built-ins by then, and stops imports, so a
  destructor that fails under Python would succeed. That changes results with no crash.
- Write a doubt from an audit hook. The link and the modules are gone by then, and a write to an open file has no event.
- **Chosen:** end the record with a doubt if an instance of a class with a user's `__del__` is alive. A second run of such a script now
  parks, where it was right if the destructor only sent or appended. A crash never reaches that point, so it costs resumes after a kill nothing.

Of 30 ways for a module to hold the script's globals at exit, 8 ran a destructor under Python and not under the runtime: four through `typing`'s
caches, and one each through `copyreg`, `warnings`, `sqlite3` and `urllib.request`. The holder of `typing` is the C code of `cryptography`, so
the runtime cannot let go of it. Emptying `typing`'s caches mends the four. It also runs destructors that Python skips once `openai`, `requests` or
`asyncio` is loaded, which the language allows. Finalizing whatever survives was not built: Python skips destructors in any script with a
`logging` filter of its own, so that would have differed more often than it helped.

## Workers of a tool

The plan was a doubt for each call that a worker makes. A worker has no runtime unless a quota is set, so it cannot save one. A tool that was cut short
needs none: the script had consumed nothing. A finished `prefetch` tool that cannot be skipped was run again, workers and all. Parking all of those
broke a test in which a pool only computes. So forks now mark shared memory when they connect or start a program, and only that parks.

## Downtime

A monotonic clock was carried across attempts by the wall clock, so a runner that was ahead ended deadlines early. Counting nothing across boots was
tried, and broke the test of a token that expires during a reboot. A cluster now goes by the store's clock, which each heartbeat reads. A local run
trusts the wall clock only after a reboot of the same host.

## Parks on the corpus

`benchmarks/resume/check.py` on its 200 scripts, locally and on a cluster, once each on a busy machine. A script counts once, by its first park.

| Reason | `e5b1c4a` | `7862f09` |
|---|---|---|
| A send or a worker that is not recorded | 21 | 20 |
| A database session or lock was lost | 7 | 8 |
| A file had changed | 6 | 6 |
| Replay differed | 4 | 5 |
| A step was cut short | 1 | 1 |
| C code would change a shared file | 0 | 1 |
| A doubt (`sqlite-copy`) | 0 | 1 |
| Other | 4 | 4 |
| All parks | 43 | 46 |
| Right | 155 | 152 |

On both, `ctrl_c_cleanup` was never killed locally, and the checker called `crash_while_replaying` wrong on the cluster: the run was set aside
with exit code 70, because two runners had died at one point of it.

The rules cost the twelve workloads nothing that could be measured: 4.70, 4.64 and 4.85x at `38fbe59`, against 4.75, 4.65 and 4.75x, timed in turn on an
idle machine. The start of an empty script took 78 to 82 ms there, against 52 to 56. A second comparison, at `7ff6970`, gave 80, 64 and 72 ms against 64, 65 and 67,
and 2.4, 2.0 and 2.6 ms added to a call of 10 ms against 2.2, 1.2 and 1.7. The causes were not traced.
