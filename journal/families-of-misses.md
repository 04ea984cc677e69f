# Five small rules that gave loops their overlap back

A model that looked for lost overlap wrote one script for each, and found its cause. Figures are seconds from single runs, with model calls of 1 s.

| Script | Rule | Plain | Before | After | Best |
|---|---|---|---|---|---|
| A follow-up after a webhook | A follow-up to the run's own answer is a model call, and no lookup. Once that answer is deleted, a follow-up is a side effect, as before. | 19.5 | 15.5 | 5.0 | 4.3 |
| A follow-up after a new file | The same | 19.4 | 15.5 | 4.9 | 4.0 |
| Deleting each stored answer | That changes no model | 13.4 | 13.9 | 3.0 | 2.1 |
| A heavy helper that raises | A job's outcome is its value or its error, unless the sandbox may have caused that | 34.0 | 28.0 | 7.1 | 5.8 |
| A helper with a closure | A call owns its cells, so setting one is no change to an older object | 54.0 | 21.5 | 10.3 | 8.8 |
| An object that makes up attributes | The type is asked for `nbytes` first | 13.6 | 14.2 | 3.1 | 2.5 |

Each rule is the first that was tried. The deletions stay at 70% of the best, and were not looked into further.

## The rest of those scripts

| Script | Rule | Plain | Before | After | Best |
|---|---|---|---|---|---|
| `DataFrame.apply` with a side effect in an earlier row | If redoing a library's loop does not come to the call in progress, the next pass gives the earlier items unknown values, and resumes at the item whose arguments the live frame holds. | 34.8 | 30.7 | 9.4 | 8.7 |

Redoing stays the first choice, since it gives the earlier items' real values. A library that needs a real value from its callback, as `numpy.apply_along_axis` does, still hides its later items.

Two scripts stay short of 80% of their best:

- **A lookup that always gets a 502.** Each of four is made again when the script reaches it, which takes 1 s in all. To hand over a guess's failure would close that. It was
  rejected: a server that fails at first and recovers would give the script an error that it would not get under Python.
- **Twenty chains of four calls in the Agents SDK** take 11.9 s, for a best of 7.8 s and 84.6 s in order. The allowance of 48 unconfirmed calls in a program's first run costs 0.9 s of that. Passes take
  4.2 s of CPU in one process, since each answer reruns its chain from the start.

Inspect, with 40 samples and ten connections, lost 0.6 to 1.4 s to one timer. Its server ticks ten times a second, and each tick beside a late call searched the heap for who could end the wait.
A library's task now keeps that verdict while it waits at the same place. What is left is spread out: two or three forks at 0.2 s each and the page faults after them, the notes on its SQLite buffer, and its clock readings.

## An unmarked gRPC call

`explain` said that the shadow was still at work, for ten calls in a row. It was true: a pass had called the script's open channel, whose descriptors it lacks, and spun until its limit of 10 s of CPU.
In a pass, such a call is now a side effect. Fifteen ratings behind three unmarked searches, with a loopback model that is not fixed, take 10.2 s for 13.9 s, and `explain` names the side effect.
They waste 10 calls for 4, since the second model call after each search opens another era.

## What was left

A model that measured every unmarked script again found four more causes. Its nine cores were shared, with one to five busy processes on each, so wall times are high and vary by a second.

| Cause | Rule | Gain by itself |
|---|---|---|
| Each snapshot read `/proc/locks`, which waits for all cores | It is read only if the script maps a file that is neither open, code nor the C library's | 23 ms before the first guess, and 280 ms in one run on busy cores |
| The sidecar and the shadow were imported module by module | Each is kept in one file, as the runtime is | Least CPU of 12: 89 to 65 ms, and 38 to 23 ms |
| A first refusal came in the middle of a pass. Two more among the 13 guesses that followed then looked like a limit. | A lone run tries again if twice as many later calls were taken as were refused | `stray_429` took over 6.5 s in four runs of six. It took 4.2 s at most in 16. |
| `sh` looks at `$PWD` as it starts, and Bash at `$OLDPWD`. A new file there voided every early command, if the command ran elsewhere. | That one look counts by the folder's inode, like one at the working folder | Ten converters took 6.5 to 7.2 s in five runs of twelve, and 2.1 s otherwise |

Making those two folders count by their inode for any look was rejected, since `stat $OLDPWD` would then be stale.
A model that tested these rules found two shells whose first look is the script's own, so that `test dir -nt file` was stale: one that was started without the variable, and one that
runs a file with no `#!` itself. The look now counts by inode only if that process has the variable, and no shell started it. A kept file also missed an edit to a module that
was loaded before it was made, and then failed at every import. It now has those modules' stamps too.

Figures are seconds, with model calls of 1 s. Every output was equal to Python's, as were those of all 20 traps, before and after. No run parked.

| One run of each | Best, before and after | Before | After |
|---|---|---|---|
| `any_attribute_object` | 2.0, 2.5 | 2.5 | 2.6 |
| `apply_with_post` | 7.3, 7.5 | 8.0 | 8.3 |
| `control` | 4.8, 5.4 | 5.2 | 5.3 |
| `delete_own_answer` | 1.9, 2.1 | 2.6 | 2.5 |
| `follow_up_after_file` | 3.9, 4.0 | 4.6 | 4.5 |
| `follow_up_after_post` | 3.9, 4.2 | 4.6 | 4.6 |
| `heavy_helper_raises` | 5.5, 5.4 | 6.6 | 6.7 |
| `helper_with_closure` | 7.3, 7.3 | 7.6 | 9.8 |
| `library_chains_rerun` | 6.2, 6.1 | 9.8 | 10.9 |
| `lookup_after_post` | 4.6, 4.8 | 5.4 | 6.6 |
| `lookup_always_502` | 2.1, 2.2 | 3.9 | 3.8 |
| `many_files_long_prompt` | 8.9, 9.1 | 9.9 | 9.7 |
| `stray_429` | 4.4, 4.4 | 7.1 | 3.8 |

The runs before had quieter cores. In three alternating runs, `lookup_after_post` took 7.5 to 8.8 s before and 7.7 to 8.6 s after, and the chains 9.8 to 10.3 s and 9.7 to 10.2 s.

| Medians of three alternating runs, with marks | Best | Before | After | Share of the best |
|---|---|---|---|---|
| `already_concurrent` | 5.57 | 5.89 | 5.95 | 94% |
| `command_between_calls` | 1.20 | 1.57 | 1.52 | 79% |
| `command_then_retry`, rehearsed | 2.19 | 2.73 | 2.80 | 78% |
| `control_plain_loop` | 1.15 | 1.54 | 1.43 | 80% |
| Ten documents and a converter | 1.83 | 2.13 | 2.14 | 86% |
| `idle_child_process` | 1.17 | 1.88 | 1.90 | 62% |
| `library_grpc_search` | 1.25 | 1.88 | 1.80 | 69% |
| `library_loop_control` | 1.16 | 1.81 | 1.54 | 75% |
| `library_slow_start` | 3.58 | 5.29 | 5.03 | 71% |
| `library_tasks_block` | 1.23 | 1.73 | 1.68 | 73% |
| `mcp_read_only_tool` | 5.85 | 7.08 | 5.78 | 101% |
| `pytest_cases` | 1.37 | 2.39 | 2.30 | 60% |
| `responses_default` | 1.96 | 2.37 | 2.38 | 82% |
| `webhook_between_calls` | 1.25 | 1.72 | 1.60 | 78% |

| Loops | Best | Before, hosted, on the quieter cores | Before, hosted | After, hosted | After, at a declared gateway |
|---|---|---|---|---|---|
| `agents_sdk` | 3.3 | 4.0 | 4.4 | 5.3 | 5.2 |
| `database` | 1.9 | 2.3 | 3.5 | 2.8 | 3.3 |
| `git_commit` | 1.8 | 2.9 | 2.8 | 2.6 | 2.6 |
| `pipe_to_command` | 2.1 | 2.2 | 2.6 | 2.3 | 2.5 |
| `pydantic_agent` | 3.5 | 4.0 | 4.9 | 4.7 | 4.2 |
| `remote_sandbox` | 2.3 | 3.0 | 3.2 | 3.7 | 2.8 |
| `responses` | 2.9 | 3.6 | 4.5 | 4.1 | 3.4 |
| `tests_in_temp_folder` | 2.1 | 2.6 | 3.7 | 3.9 | 2.7 |
| `webhook` | 2.2 | 2.6 | 3.9 | 3.5 | 2.9 |
| `repair_chain`, rehearsed | 4.1 | | | 5.4 | |
| `shell_chain`, rehearsed | 6.3 | | | 7.5 | |

The first two columns are single runs. The others are medians of three on busier cores, so their shares of the best are not known. No loop wasted a call.

### Why 80% is missed

| Script | Measurement |
|---|---|
| `lookup_always_502` | The promises keep only a whole success from a guess. So the script waits 0.25 s for each of four lookups in turn, and 3.1 s, or 68%, is the least. |
| `library_chains_rerun` | Its passes are no longer the cause: they take 0.1 to 0.3 s a round. It needs 80 unconfirmed calls out after three hits, and may have 48. See below. |
| `lookup_after_post` | Its 96 lookups go in order. Each of 25 ms takes 31 to 45 ms on busy cores, with two hops and a save. |
| Any script whose best is near 1.2 s | It may lose 0.3 s. Starting the runtime takes 0.04 s, the sidecar 0.1 s more, the first snapshot and pass 0.1 s, and the end 0.03 s. |
| `pytest_cases`, `library_slow_start` | Lanes begin after a wait of 0.2 s, take 0.2 s to fork, and find an item every 18 ms. |
| `git_commit` | Each of 34 commands costs about 5 ms, of which the sync of its intent is the largest part. |

| Sure guesses allowed after `h` hits, if more than 48 | The chains, four runs each |
|---|---|
| `3h`, which stays | 9.8 to 12.1 |
| `48 + 2h` | 10.0 to 10.8 |
| `48 + 3h` | 9.3 to 10.5 |
| `8h` | 10.2 to 10.9 |
| Any number after the first hit | 7.5 to 8.2 |

Only the last helps. A script that fails after its first item would then waste all that its tokens allow, which [was rejected before](program-order.md). A later run of the same code
starts wide, and the quickest took 7.0 s.
