# A model call waits only for what could have changed its model

Once every unnamed side effect began [an era](model-eras.md), a loop with a command, a webhook or a database gained nothing: 18.3 s for Python's 17.8 s, where 2.6 s is
possible, and 29 wasted calls for 16. A model that wrote unmarked scripts found it. Fifteen traps, which each change a model in another way, judge the options.

## Models that nothing changes

| Option | Wrong traps |
|---|---|
| Only requests to the model's server count, as in 0.4.0 | 15 runs of 20 |
| Trust names such as `gpt-4o` at any host | 2: a proxy's alias can be pointed elsewhere |
| Trust a published name at its provider's own host | 1: a command revokes the script's key |
| The same, but wait for what names the host or carries the key. Chosen. | 0 |

Every command inherits the key's variable, so counting that would have held back all of them. Tracing each would slow `git commit` tenfold for those who least need it. So
a variable counts if the command's line or script names it, or if `env=` adds it. A program that finds the key by itself is a known issue. A URL's path is not searched, since
APIs name a key by its id there. Reading a file that a command named closed a descriptor, which cost the script its SQLite locks. Only scripts are read now, by `raw`.

`fixed_models` gives a host the same standing. It travels as a mark, so no message or stored format changed, and a gateway adds the cluster's as it admits a run. An era's name
says whether a fixed model would have had it. The agent adds up the waits for such calls if a pass had named them in time. At first it went by the recorded cause, which blamed the
answer that the webhook needs, so the advice never came for the commonest loop.

The Agents SDK draws a `prompt_cache_key` only at OpenAI's host, so it never overlapped there: 18.6 s, and now 5.0 s. Only a result's key leaves it out, so stored runs replay as before.

## Commands

| | A seccomp listener | `ptrace`. Chosen. |
|---|---|---|
| Without root | Needs `no_new_privs`, which breaks `sudo` | Works |
| A command with a listener of its own | Fails with `EBUSY` | The tracer exits first |
| A process that outlives the script | Its calls fail once the listener is gone | Is let go |
| Added to `true`; to `git commit` | 1.5 ms; 8 ms | 10 ms; 83 ms |
| 16 calls with a commit each, at a remote gateway | 4.1 s | 6.4 s |
| With a test in a temporary folder; with a pipe | 4.3 s; 2.9 s | 4.9 s; 3.1 to 3.8 s |

The listener was built first, and is faster, but a filter cannot be taken off. A tracer that exits leaves the command as it would have been, so it simply exits at anything doubtful.

A traced call costs 40 µs on a busy core and 100 µs on an idle machine, where each stop wakes another core. Polling before each wait saved 15%, and was dropped. So tracing has an
allowance: 0.1 s, 1% of the waits for models, and half of what early calls save. With 0.25 s, 2% and a cost of 40 µs, a loop that gains nothing took 20.0 s. It now takes 18.7 s, against
18.2 s with no tracing and 17.6 s under Python.

The watcher inherited the mark by which a run knows its leftover processes, so a resume would have parked for want of it. It now drops the mark.

## Figures

Seconds for 16 calls of 1 s, from single runs on three cores of a busy machine. Before, each took about 18 s. No real provider was called: a mock had its name in a network namespace.

| Loop | Best | Hosted | Remote gateway | Loopback | Cluster: hosted | Cluster: private gateway |
|---|---|---|---|---|---|---|
| A webhook | 2.4 | 3.1 | 18.1 | 18.2 | 3.6 | 2.4, if declared |
| A database | 2.9 | 3.2 | In order | In order | 2.1 | |
| `git commit` | 2.6 | 3.2 | 6.4 | 18.7 | 2.9 | 6.8, or 7.4 for a team |
| Tests in a temporary folder | 2.8 | 3.4 | 4.9 | 5.6 | | 4.5, for a team |

Loops that stay in order waste 15 calls and no longer 29, since the shadow guesses less far after the first era that it has missed. Of eight cluster runs whose runner was killed, four ended right. The other
four parked at a side effect that the kill had cut short, as promised.

## What a second look found

A model that had not written it compared traced commands with Python's. gdb, strace, a sanitizer, job control, `SIGPIPE` and pools were equal. These were not:

| Fault | Mend |
|---|---|
| `dd` of 20,000 blocks ran into `timeout=0.4`, the `timeout` program and an alarm | Tracing ends once it can have cost a twentieth of the timeout |
| `dd \| wc -c` lost bytes in 3 runs of 8. A tracer's exit marks a signal as pending for each thread that it had stopped, so a read that was about to begin came back short. | It first lets each thread into its call, or detaches it outside one |
| An ignored `SIGCHLD` made `epoll_wait` fail | Tracing ends at such a wait. Raising before the call failed in the same way as the row above. Restarting the call would have restarted its timeout. |
| The script's own `SIGCHLD` handler heard the watcher start | Such a script's commands are not traced |
| After a reload and one model call, `os.system("sleep 8")` was harmless, so the next answer came from the old model. The release was right. | Once anything may have changed a model, a command that is idle for 50 ms proves nothing |

A deadline that a command keeps only by looking at the clock is still unseen, and is a known issue.

A `git commit` loop beside a loopback model spent its whole allowance on proofs that could never succeed. Now the pause doubles after each failure, so 5 of its 32 commands are traced at most, and none is a commit.
