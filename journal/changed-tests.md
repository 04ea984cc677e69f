# Review of the tests that changed after 0.2.0

A model that wrote none of the changes read every edit to a test, to the tests' support code and to the chaos checker
since 18ea7df. For each it asked whether the old test was wrong or outdated by a right fix, and whether the new one is
as strict. Edits that only add cases or follow a changed signature are not listed.

No fault test's limits, timing or seed changed. One workload had been eased, and is covered again.

## Weaker than before, and mended

| Test | What was lost | Mend |
|---|---|---|
| `faults/test_reported.py`, the crash between tries | The old count of requests did depend on a race with the shadow. But adding `--sequential` left the fault untested at the defaults. | A second test keeps the shadow on. Each failure has its own status, so a repeated try shows whoever wins the race. |
| `script/test_files_format1.py`, a changed file parks | It compared only the bytes of files that were there before, and so missed new files and modes. | It compares the whole folder again, after each resume. |
| `script/test_private.py`, a secret is in no state file | It was not edited, but encryption made its search pass whatever was saved. | It also searches the decrypted trail. |

## Outdated by a right fix, and as strict

| Test | Verdict |
|---|---|
| `client/test_folder.py`, links | It expected copies, so a write through a link missed its file. It now checks each link's target. |
| `script/test_files.py`, an edit to an open file | It expected a settlement to overwrite the edit. It now checks the exact content, with the edit. |
| `script/test_files.py`, `test_private.py`, `test_resume.py`, secrets | They search the decrypted trail. Rows of `record.db` are searched only as stored. |
| `script/test_format1.py` | A changed variable now parks. The same output is expected after the settlement. |
| `faults/test_cut_short.py`, `test_checker.py`, `chaos/check.py` | Withdrawing shown output was the bug. The checker now refuses that, and excuses fewer parks and repeats. It leaves only the cut line out of its comparison with Python. |
| `faults/test_chaos.py`, `faults/conftest.py`, `chaos/machine.py` | The same bug is planted where `save` is now defined. Traces use the new flag. Unmounts now reach scripts too. |
| `protocol/test_postgres.py`, `test_migrations.py` | The setup saves an intent, or a row in clear. The checks are the same. |
| `install/test_install.py` | A base install now has what TLS needs, so the old refusal cannot happen. |
| `core/test_identity.py`, `transport/test_identity.py`, `script/test_polls.py` | They expected stale or wrong matches. Each now checks both sides of the new rule. |
| `shadow/keeping.txt`, `transport/test_scripts.py` | Requests with a fresh id must not go early. `early/test_ids.py` checks that. The counts are the same. |
| `transport/test_alone.py` | Its trigger had to bypass `os`, as snapshots skip the script's fork handlers. |
| `support/providers.py` | The mock states a length. A body without one has its own test. |
| `script/test_other_threads.py` | The function that it tested is gone. Its successor has a test. |

## Outdated by a right fix that costs speed

These promise less overlap than before, because the system gives less. None accepts a wrong answer.

| Test | Verdict |
|---|---|
| `session/test_guesses.py`, `test_providers.py` | A new run's 100 to 700 unclaimed guesses broke the limit on waste. Runs now earn that allowance first, or are more. Proven code starts 48 guesses, not all. `quota/test_slots.py` checks the limit. |
| `session/test_guesses.py`, a quota of one | A dead script's own call now keeps its slot for a time, which the test sets to 2 s. `quota/test_slots.py` checks the default. |
| `script/test_adoption.py` | Unmarked functions are no longer adopted, so the cases for their list of libraries went with that code. An object that holds an open file is now refused. The whole script adopts one call, not one of four, and checks the same. |

# Second review: the tests that changed after 4c206a5

Another model that wrote none of the changes read every edit, and ran the old form of the expected failures that had
been rewritten or removed. No fault test's seed changed, and none has a lighter fault.

## Weaker than before, and mended

| Test | What was lost | Mend |
|---|---|---|
| `script/test_order.py`, a condition's timed wait | The expected failure was removed with a fix, but its script still fails: the outcome of `Event.is_set` is not recorded. | It is back, as an expected failure. |
| `cluster/test_secrets.py`, the hidden secret | It no longer checked the script's groups, which a user namespace does not show. | A test checks them wherever no user namespace is needed. |
| `faults/test_late_nodes.py`, a silent server | The server now answered before the run had to end, and the timeout was 10 s, not 1 s. | The run that the old test had keeps its 1 s and must end first. The added ones keep 10 s, so that their requests are out. |

## Could fail by chance, and mended

| Test | The race | Mend |
|---|---|---|
| `faults/test_late_nodes.py`, cancel | A takeover before the cancel kills a stopped script, so the cancel rightly succeeds. A delay made it fail twice in two tries. | A zombie no longer counts as alive. A second case keeps the script running, and there the cancel must always fail. |
| `client/test_housekeeping.py`, expiry and prune | A sidecar may still be writing as the test looks at its run. | The tests wait for it. |
| `transport/test_giving_up.py`, two expected failures | They were strict, though they depend on when a client gives up. | They are not strict. |

## A limit that was widened on purpose

In `session/test_providers.py`, code that ended well and then fails at once is billed for 100 calls, where it was 49. The test is still an equality.

## As strict as before

| Test | Verdict |
|---|---|
| `client/test_housekeeping.py`, expiry after Ctrl-C | Its successor keeps both runs and both checks, and adds a run that passed a limit. |
| `faults/test_late_nodes.py`, a timeout in a stall | Its times changed: 45 s and a stall of 46 s, from 15 s and 16 s, so that eleven runs share one stall. The stall is longer, and still outlasts the timeout. |
| `faults/test_late_nodes.py`, a script that wakes | It is stopped only after the takeover. Otherwise it would be killed, and its lease not tested. |
| `faults/test_cut_short.py`, appended lines | A cluster may now take its own lines back, as a local run does. Both outcomes are checked exactly. |
| `faults/test_checker.py`, `chaos/check.py` | The checker excuses fewer parks and repeats. |
| `script/test_files.py`, `test_sqlite_resume.py` | They asked for what Python does not give: two files, and a random value that is not stored. A sorted loop now resumes, so the test of the park uses an unsorted one. |
| `script/test_clients.py`, `test_databases.py`, `session/test_saving.py` | They follow a new message, value or way to park, or lost a short timer. |
| `support/scripts.py` | Searches of the state folder skip one empty file, which can vanish as they run. |
| Expected failures that now pass | Their successors check as much or more. |

## Outdated by a right fix that costs a park

| Test | Verdict |
|---|---|
| `script/test_mcp.py`, `test_commands.py` | An idempotent tool now parks unless its server's calls only read. Both sides are tested. |
| `transport/test_as_the_client_would.py` | A changed key that cannot be told from data now parks. Real rotations have their own test. |

# Third review: the tests that changed after 6a158b6

A model that wrote none of the changes read every edit and every new test. It ran the old forms of the rewritten tests, and ran the
new ones with twelve workers on four cores and with SIGINT and SIGHUP ignored. No fault test's seed, workload or limits changed.

| Test | Verdict |
|---|---|
| `script/test_format2.py` | It was wrong: it passed only under the boot id in its stored runs. It now sets that id, and checks a reboot too. |
| `session/test_guesses.py` | Stricter. No needed call may wait, and a wait for a seat is judged by the quota's steps, not by the clock. |
| `script/test_databases.py`, a command under a row's lock | Outdated by a right fix that costs a park. The park is tested, and so is a claim with `skip locked`, which goes on. |
| `script/test_clients.py`, watched keys | A large key no longer parks, since it has a digest. Keys with none have their own test. |
| `cluster/test_upgrade.py` | Old rows are now encrypted, so it compares them once opened. Its wait looked for `.py` in ciphertext, which chance could have put there, and now looks for the mark. |
| `protocol/test_gateways.py`, `cluster/test_secrets.py`, `early/test_still_open.py`, `script/test_pipes.py`, `test_files_still_open.py`, `test_sqlite_resume.py` | Expected failures were narrowed to what still fails. The old forms that were run all pass. |
| `tests/support`, `protocol/records.json` | Only additions. |
| `runner/test_node.py`, signals to a group | Scripts now lead groups of their own. Each old case has a successor that checks as much, and the freeze is tested on a real cluster. That test listed the script's children, of which a brief helper could vanish meanwhile. It now has the child's id. |
| `script/test_order.py`, `test_ctrl_c.py`, a writer's batches | Replay now holds a put until the looks before it, so the writer cannot wait for the producer's end. It starts late instead, which still fails without the record of looks. |
| `script/test_order.py`, a queue that is polled very often | **Weaker:** it no longer compared the number of polls, which replay had stopped holding to. That check is back as an expected failure, with a known issue. |
| `transport/test_scripts.py`, odd responses | It depended on speed: once guesses had begun, a marked call's refusal was rightly hidden for a minute. That one path is now unmarked, and has its own test with no guesses. |
| `script/test_databases.py`, threads on one connection | Its new form still fails on the code from before its fix. |

# Fourth review: the last edits, and the third reviewer's own

Another model that wrote none of them read these, and ran them on a busy machine. None needed a change.

| Test | Verdict |
|---|---|
| `cluster/test_upgrade.py` | As strict. It waits for every title's mark, which is a fixed byte and is written after the run's rows. Run once for each release. |
| `faults/test_late_nodes.py`, the freeze | It checks the script and its child by their ids, so no brief helper can upset it. It passed ten times. |
| `faults/test_late_nodes.py`, lost notes | The same stop and kill at the same renames, now that the runner and the script have a group each. Run once. |
| `script/test_operators_steps.py`, a log's requests | Its old case is unchanged, beside a new one that is expected to fail. Both ran ten times. |
| New tests in `script/test_databases.py`, `test_last_words.py`, `test_order.py`, `test_sqlite_resume.py`, `test_operators_steps.py` and `client/test_fetching.py` | Only additions. Each had the same outcome ten times. |

# Fifth review: the tests that changed after e5b1c4a

A model that wrote none of the changes read every edit, and the new tests that start processes or nodes. It ran most new ones with five
workers on four cores, beside a fault campaign. No fault test's seed or time limits changed.

## Weaker than before, and mended

| Test | What was lost | Mend |
|---|---|---|
| `faults/test_cut_short.py`, a settled stream | It accepted a reader with or without the first try, so nothing checked that a live reader keeps what it saw. | The script's last call is held until the reader has begun. Both outputs are exact. |
| `transport/test_giving_up.py`, a retry after a timeout | It checked only that the script went on. | The server must get both tries. |
| `chaos/check.py` | It now excuses the ranges that a run calls superseded, and no test tried that excuse. | `faults/test_checker.py` has one record that it must accept, and three that it must refuse. |

## Could fail by chance, and mended

| Test | The race | Mend |
|---|---|---|
| `early/test_only_successes.py`, a stream with no end | The script could reach the guess in flight. A delay of 0.4 s in the mock made it fail. | The guess is answered in full first. |
| `script/test_every_crash_point.py`, threads | One thread's crash point came between another's append and the count of it, which parks. Seen once. | **Looser:** that one park is accepted, if no file has changed. The park itself is needless. |
| `cluster/test_batch_faults.py`, lost nodes | Its wait was true of an empty list, so the kill could come before any row ran. | It waits for all four rows. |
| `faults/test_late_nodes.py`, a deadline by the clock | Looking up the gateways used part of the script's 8 s. | They are looked up first. |
| `script/test_clients.py`, a gRPC upload | A strict expected failure hung on a timeout of 1 s. | It is not strict. |
| `early/test_no_traces.py` | No race: its mock's empty answer had become an error by a later fix. | The answer has an output. |
| `queueing/test_local_limit.py`, a wait for quota | Starting and the first call had to fit in a limit of 4 s. Under load, making the record and saving the first intent took 3.8 s. | The limit is an hour, and the test moves its clock on by two. A control that sleeps instead must be stopped. |

One is left. `faults/test_stalled.py` requires no park when nothing stalls, and a write to the store that takes over 1 s is a stall.

## Outdated by a right fix that costs a park

Each asserts the park and its reason, and most then settle it. Before, these went on unaided.

| Test | What parks now |
|---|---|
| `script/test_sqlite_resume.py`, `test_databases.py` | A trace callback, authorizer or converter that acts; a clock under an untrusted schema; a command under `skip locked`; a MySQL snapshot that is read after a side effect. The old workloads of the first three were eased, and their parks are in `test_sqlite_doubts.py`. |
| `script/test_last_words.py`, `test_sqlite_resume.py` | A thread's commit as the script stops. |
| `script/test_destructors.py`, `test_tool_replay.py` | A second run after a destructor acted at exit. |
| `script/test_encrypted.py`, `test_files.py`, `test_files_proof.py`, `transport/test_as_the_client_would.py` | A rotated credential file that is not in `secret_files`. |
| `script/test_commands.py` | An idempotent tool whose process had written a file. The case is in `test_restarts.py`. |
| `quota/test_slots.py`, `session/test_schedules.py` | A side effect that guesses may have got refused. The schedules allow it only after a 429, with the same seeds. |
| `cluster/test_backup.py`, `test_upgrade.py`, `test_damage.py` | A resume after a restore. It takes a settlement. |

## Expected failures that were dropped with no fix

docs/promises.md now says that each is outside the promise. The product does what it did.

| Test | The behaviour |
|---|---|
| `early/test_still_open.py` | A lookup misses a change by someone else, or by a tool whose mark leaves it out. A crash inside a tool repeats what its worker asked. |
| `script/test_files_proof.py`, `test_printing.py` | What C code read, or what is still in a buffer, may differ if it had not left the process. The tests now make it leave. |
| `script/test_files_still_open.py` | A temporary folder in the run's own folder is made again. |
| `transport/test_as_the_client_would.py`, `test_giving_up.py`, `script/test_stalls.py` | An old token is sent; a retry after a timeout is sent; any wait beside a call is drawn out. The tests now assert these. |
| `cluster/test_backup.py`, `test_damage.py` | An id runs again when every disk is lost. A commit is lost when both its copies are. |

## As strict as before

| Test | Verdict |
|---|---|
| `script/test_order.py`, races | They moved to `test_sums.py`, as "the same output, or parked before anything new". |
| `runner/test_output.py`, `script/test_stalls.py` | Their code is gone. `test_logged.py` and `faults/test_stalled.py` test the same from outside. |
| `faults/test_late_nodes.py`, a retry in a stall | The gateways may now wake just before the retry, not after it. The park must come either way. |
| `session/test_providers.py`, `quota/test_congestion.py` | They asserted a bug. The old bounds remain as one case. |
| `early/conftest.py`, `support/waves.py`, `transport/probe.py` | Writes go to another port or name, since one to a model's server now holds its calls back. |
| `support/scripts.py` | It leaves the variables that steer attempts out of a command's identity. `test_command_environment.py` tests the default. |
| `cluster/test_upgrade.py` | It turns sealing off, since it compares rows. `test_sealed_runs.py` has the same stores sealed. |
| `faults/test_cut_short.py`, a settled stream | `logs --follow` is the live reader, with the same assertions. `settle --wait` must now give the last try alone. |
| Counts of nodes, protocol numbers, health checks | They follow the archive node, protocol 4, and open health checks. |
| `quota/test_machine.py`, a call larger than a share | Two fields were reshaped. The values are the same. |
| `quota/test_rates.py`, quotas for a model | They asserted that overlapping quotas are taken, which let a limit be passed. `test_names.py` asserts the refusal. |
| `quota/test_seats.py`, `test_lending_at_home.py`, `test_overdrafts.py`, `protocol/test_lent_seats.py`, `runner/test_seat_news.py` | Tests of quiet seats, unused seats and learned charges went with those rules. Those in their place allow no wait and no refusal. |
| `quota/test_rates.py`, a chain near its limit | Weaker by design: 25 s now holds under 120,000 tokens a minute. The case of 100,000 is kept, with a bound of 70 s. 0.3.0 took 1,160 s. |
| `script/test_adoption.py`, two uses of `Offer` | They follow its new parameters. No assertion changed. |
| `script/test_stalls.py`, `test_order.py` and eight other files that reach into the runtime | They follow the names and parameters of the step engine. No assertion or limit changed. |
| `support/stand_in_gateway.py`, `runner/test_node.py`, `web/test_page.py` | They used messages of protocol 2, or a link of 0.1.0, which are gone. The assertions are the same. |

## Weaker since the price of a core and the recorded causes

A model that wrote neither change found these. They are not mended.

| Test | What was lost |
|---|---|
| `report/test_report.py` | One test no longer checks a finding's kind. Two no longer need unmarked calls to come first, since findings now go by their cost. |
| `agent/test_policy.py`, of full cores | The switch is gone. `test_budget.py` asserts that nothing is forked or tried only at 20 processes for each core. |

## With large folders

A model that did not write the change found these as strict as before. It made the last two changes itself.

| Test | What changed |
|---|---|
| `script/test_unmarked_work.py`, of a resume | It has the same assertions, and one more: nothing is computed again. The resume is `--sequential`, so that no worker can supply the value. |
| `client/test_kept_files.py`, `test_fetching.py`, `test_folder.py`, `test_projects.py` | They follow the limits of 8 GiB and the new format. The limit of 100,000 files is patched down, so its value is not tested. |
| `runner/test_output.py`, of an outage | It builds a courier. Its times are the same. |
| `support/buckets.py` | `names_in` leaves out the stores' holds and the archive's copy, which keeps a deleted run for as long as the archive does. |
| `core/test_listing.py`, of random changes | A listing may also report the other hard links of a changed file. |
| `cluster/test_released_backups.py` | Two tests share their set-up. No assertion changed. |

## Since zones, and since runners send calls

A model that wrote neither change read these against their earlier forms.

| Test | Verdict |
|---|---|
| `faults/test_handover.py`, `test_reported.py` with a quota of one, `protocol/test_handover_schedules.py` | Stricter: no call is asked twice, and the overlap is checked after a gateway's death too. |
| `protocol/test_schedules.py`, `cluster/test_config.py`, `test_damage.py`, a waking gateway in `faults/test_late_nodes.py` | The same assertions. |
| A cut stream in `faults/test_late_nodes.py` | It kills the runner. A used stream that dies with its gateway, as a cancellable guess does, has lost this test. |
| `faults/test_cut_short.py` | One expected failure now passes, and a new one marks a loss: a printed stream no longer outlives its runner. |
| `faults/test_relief.py`, changed by that reader | A script moves before its next step, and no longer within a call: see [tryouts.md](tryouts.md). |

## After the last check, with no second reader

| Test | Change |
|---|---|
| `chaos/check.py`, `faults/test_checker.py` | For a time they accepted a printed stream's park at its runner's loss or under `usurp`. That is a finding again. |
| `faults/test_cut_short.py` | The runner's death in a printed stream passes. **Looser:** the gateway's death in a first stream is an xfail. |
| `faults/test_late_nodes.py` | The cut stream's test kills gateways again. |
| `faults/test_sent_by_runners.py`, `protocol/test_handover_schedules.py`, `runner/test_sender.py` | Their requests changed so that a runner still sends them. The assertions are the same. |
| Three tests that wait for a worker's offer | They hold their first answer until the script has been forked. On a busy core an instant answer was read before any fork, and they hung. |
| `agent/test_sweeps.py`, answers that cannot be altered | The leader now gets a made-up label. The test asserts that the two forks still differ, and that the sweep stays narrow. The checker found it as strict. |

## After 86da5a3f

A model that wrote none of these changes read them.

Changed tests, from 86da5a3f to b1e4b908, judged by reading. No fault test's limits, timing or seed were eased. Four had their workload, fault or expectation changed: the first four rows.

| Test | Change | Verdict |
|---|---|---|
| faults/test_cut_short | A read stream now outlives its runner, but the test of its gateway's death passed and is now xfail | **Weaker.** One park is traded for another. The README says so |
| faults/test_sent_by_runners | The `stream` field is spelt with an escape, so that the runner still sends | **Workload eased.** Same checks, but a plain first stream is no longer covered. Same trade |
| faults/test_refused | The script's own loop is replaced by SDK retries | **Narrower.** The old test was wrong, but a true retry loop now parks, and is xfail |
| faults/test_late_nodes | Kills the gateways in place of the runner | As strict: that is now what cuts the stream. The runner's death has its own test |
| script/test_files, marker | A death during a sleep is replaced by a self-kill | **Narrower**, rightly: that guess skipped work. test_stops demands the opposite |
| session/test_schedules | A side effect's 503, timeout or drop may park | **Looser**, as the fix needs. It does not check that a guess was in flight. Same seeds |
| chaos/faults | Wildcards no longer draw `usurp` | One fault fewer by default, for the shipped, shorter lease. CI names its faults, so is unchanged |
| chaos/check, load, record; faults/test_checker | Lost runs are noticed, and fewer parks excused | Stricter |
| client/test_retry | An unmarked request is always a side effect | Stricter |
| client/test_projects | A case that demanded the bug is moved | As strict |
| cluster/test_backup, test_released_backups | Cancelled runs keep their state, and park on a resume | Stricter |
| cluster/test_archive, test_damage, test_restore_mistakes; web/test_http_api | More damage and checks; a foreign folder must stay | Stricter |
| transport/test_giving_up; faults/test_stalled; script/test_slots; early/test_native_code | xfail removed | Stricter |
| script/test_adoption | Sealed worker; two refusals have a vaguer reason | As strict, with more cases |
| dialects/test_dialects | Counts are where a server puts them | As strict |
| protocol/test_handover_schedules, test_store_limits; runner/test_sender | Set-up changed to reach the same path | As strict |
| core/test_layers | One more import allowed, with no I/O | Same rule |
| test_bucket_restores, test_warm, test_congestion, test_stalls, test_unmarked_work, test_fork, test_listing, test_handed_on, early/conftest | Names, mocks and helpers | As strict |

`test_an_early_lookup_is_taken_only_once_its_step_is_saved` failed in 19 of 60 tries on crowded cores. Its stand-in could confirm the step before the script came to wait for that,
so no wait was seen. It now confirms nothing for a while, and sees that the script does not go on.

`test_rows_that_a_clean_up_has_committed_are_not_written_again` once found no rows. By psycopg's source, it cancels a query at Ctrl-C, which rolls back an insert that a slow server is still running.
That was not reproduced. The test now compares the rows after the resume with those before it.

## After b1e4b908

Another model that wrote none of the changes read them. This covers the changes to existing tests, `src/lookahead/chaos` and `docs/promises.md` from b1e4b908 to 61e63f06. No test file was deleted.
No chaos checker, and no fault test's limit, timing, workload or seed, was eased. Three other tests had been weakened, and were mended after the review.

| Test | Change | Verdict |
|---|---|---|
| `chaos/faults.py`, `trial.py` | A wildcard gets a separate trial of `usurp`. | More faults, the same checks. |
| `docs/promises.md` | A script's own retry of a refusal goes on, as an SDK's did. A cut feed is no longer asked again. | Not weaker. |
| `early/test_native_code`, a read in C | An expected failure passed once a warm-up read was added. | **Was weaker.** The old script still got a stale answer, 7 times of 7. The bug is fixed, and that script is a test again. |
| `transport/test_scripts`, 1,100 aiohttp requests | An expected failure was replaced by a test with mocks. | **Was weaker.** It is back beside that one, and still may fail. |
| `script/test_slots`, giving way after a socket | An expected failure's wait went from 5 s to 120 s. | **Was weaker.** It is now 20 s, which tells the 2 s rule from the 30 s one. The 5 s form passed too. |
| `script/test_slot_waits`, `DEADLINE` | It compares through a helper. | Sound. A direct comparison now parks sooner and has its own test. This one still reaches the guard on side effects. |
| `script/test_slot_waits`, other cases | Expected failures joined passing tests, with timers of 5 s for 1 to 2.5 s. The table of loops moved. | As strict: the slot is still held longer than the timer, and all seven loops remain. Two assertions are stricter. The case of two equal samples replaced that of three. |
| `script/test_private`, `transport/test_as_the_client_would`, `script/test_encrypted` | Rotated keys are named `*_API_KEY`. A changed `MAX_TOKENS` needs a settlement. | A narrower promise, which the manual states. The old rule let changed data pass. New cases demand the park. |
| `script/test_files_proof`, a file taken away; `script/test_files_unseen`, a rename by C code | The first parks before its old assertion. The second's passing file lies in `/tmp`. | The old tests demanded that a consumed file be made again. Sound, but such scripts now park where they had resumed. |
| `programs/test_moved_programs`, costly looks | An expected failure that wanted the same output now wants a park. | Within the promise, but less than was asked. |
| `programs/moved_programs` | A ninth block. Databases are left out of the final listing. | Stricter. Seeds draw the same eight blocks, and the new databases are compared by rows or sums. |
| `cluster/test_bucket_restores`, lost ids | It wants the rows restored, and not the backup refused. | Stricter. |
| `cluster/test_restore_sources` | It adds a decoy, and restores the file that the refusal names. | Stricter. |
| `protocol/test_settling` | The silent script is an earlier attempt's. | Sound. The script that parked cannot make the call, and has its own test. |
| `faults/test_refused`, `test_stalled`, `test_relief` | More cases. | Stricter. Nothing old was eased. |
| `session/test_schedules` | A park is excused only if a guess was near. | Stricter, with the same seeds. |
| `session/test_blame` | More kinds of failure. | As strict. The bug with ten guesses stays open. |
| `session/test_finding_quotas` | The stream that is left is asked for as one. | The old request was unrealistic. Two such streams remain an expected failure. |
| `session/test_dormant` | Its server answers in one write. | Sound. The old one did not ensure the test's premise. |
| `early/conftest`, `test_stale_lookups` | The server's change comes 0.1 s later. More waits. | Stricter. |
| `script/test_sqlite_resume` | Three parks share one message. | Each must still park. |
| `script/test_unmarked_work` | Two tests are skipped from Python 3.12, and one case from 3.13. | Unchanged on 3.11. **Less is covered on later versions,** including the resume of adopted work. |
| `script/test_unrecorded`, recursion | It is expected to fail on Python 3.12.0 to 3.12.2. | A real bug there, which the README lists. |
| `script/test_database_doubts` | With psycopg, the clean-up's rows may have been rolled back. | Looser, rightly: psycopg cancels at Ctrl-C. The resume must leave the rows as it found them. |
| `runner/test_outcomes` | It withholds the confirmation, and no longer reads a flag. | It now tests the behaviour. On a starved machine, its 1 s wait could miss a fault. |
| `runner/test_node`, `cluster/test_team_scripts`, `script/test_files_unseen`, a command's change | They demand the right result where they took a park or another path. | Stricter. |
| `reproductions/test_open_bugs` | Two more were allowed to pass by chance. Later all such were listed as fixed. | Stricter in the end. |
| Other expected failures, as in `test_api`, `test_retry`, `test_rows`, `test_budget_waits`, `test_secrets`, `test_pipes` and `test_restarts` | The mark is gone. | The same or stronger assertions. That of `test_restarts` accepts a park, as it did. |
| `test_stalls`, `test_covers`, `test_team_leaks`, `test_team_reach`, `test_logged`, helpers | New signatures, mocks and names. | The same assertions. |
| `cluster/test_rotation_faults`, a writable folder | Its cluster has `--trust-scripts`. | Sound. Only that setting now leaves the folder writable. The assertions are the same, and `test_secrets` covers the default. |
| `client/test_crossing_commands`, a late report (new in this range) | A race on a cluster became a test with mocks. | Narrower, but the race could pass without the fix. |
| Three reproductions (new in this range) | Two wait for the attempt's noted end, not for 1 s. One forbids output before its park. | The third is stricter. The two still leave untested another process that acts before that note. |

## After f244626c

A model that wrote none of the changes read the edits to existing tests from there on. No fault test's limit, timing, workload or seed was eased. Edits that only add cases or remove a mark are not listed.

| Test | Change | Verdict |
|---|---|---|
| `early/test_no_traces` | Stored calls must never be sent early, where they had to be sent and deleted. | Stricter on what is stored. The overlap that it demanded is gone on purpose. |
| `frameworks/test_drivers` | Eight drivers send `store=False`, and one has `harmless=store`. | The same waves. **These no longer test their libraries' defaults,** at which they now run in order. |
| `shadow/test_libraries`, a conversation | One snapshot, and 7 wrong calls for `say` where it allowed 1. A new test demands exactly 1 of the first pass. | **Weaker on total waste.** Its author found that the old bound held only if the run ended before a second pass. |
| `support/waves` | Where no waste is allowed, a pass that saw part of a wave starts no doubtful guess. | Results and sure calls are checked as before. **Bets made on part of a wave are no longer counted.** |
| `core/test_closed`, `shadow/test_constructs`, `transport/test_scripts`, `test_feeds_and_tasks` | The scripts take no stall for a wait. Two servers hold answers until the requests overlap. | The same assertions. **These would no longer notice if the runtime saw a wait where there was none.** |
| `client/test_cancelled_output` | A race on a cluster, which was allowed to fail, became tests with mocks and one of a runner. | Stricter, but **it no longer cancels a real run that is logging.** The reviewer cancelled and resumed 35, and no line was lost or repeated. |
| `protocol/test_gateways`, three gateways | The first calls are held until the quota is full. | The same peak and no refusal. It no longer asks how soon the quota fills. |
| `script/test_slot_waits`, two deadlines | Their loops poll with reads. | As strict. The newer one still fails without its fix. |
| `script/test_beside_commands`, psutil | An expected failure now demands a park, and the right answer after it. | A narrower promise, which the manual states. |
| `script/test_descriptors_still_open` | It became `test_behind_file_objects`. | Stricter. All its bugs still have cases. |
| `session/test_queueing` | The script has earned its guesses. | As strict. Waste is not its subject. |
| `cluster/test_budget_waits`, `test_charged_once`, `transport/test_plain`, `conftest` | More waits, a longer timeout for large downloads, and frozen objects. | The same assertions. |
| `chaos/load.py` | It settles a doubt as not done. | Sound. `--done` had acted so, and is now refused. |
| `faults/test_refused`, `early/test_no_traces` | More scripts take no stall for a wait, so that their guesses start. | The same faults and assertions. It only ensures their premise. |
| `session/test_guesses`, `support/attempts` | Connecting has no timeout. One test waits for its timeout in place of a sleep, and another's is 1 s for 0.1 s. | The same assertions, which are about reads. |

## After 9f26cc19: tiers, stalls, protocol 6, logs and rows

A model that wrote none of these changes read them. No fault test's limit, timing, workload or seed was eased.

| Test | Change | Verdict |
|---|---|---|
| `agent`, `core`, `early`, `report`, `shadow`, `transport` | Local runs take no time spent blocked or busy for a wait. | The same assertions, and stricter on stale answers, since no stall can hide one. **They no longer notice a false wait.** The row below covers that. |
| The detectors as shipped | | `early/test_stale_lookups`, `test_native_code`, `test_sleepless_polls` and `test_busy_kernel` run with them, as do `script` and `frameworks`, and every script on a cluster. Two tests demand that most of 40 gaps count as no wait. **No test demands that the lanes' own detector sees none.** |
| `early/test_stale_lookups`, an async tool's request | It lost the detector of switches. | **Was weaker, and is mended:** a new test in `test_busy_kernel` runs async tools as shipped. It fails if gaps are taken for waits. |
| `protocol/test_sealing`, older gateways | It compared the version with a number that a new migration always passes. | **Could not fail, and is mended:** it lowers the version first. |
| `script/test_waits`, a polite loop; `early/test_lanes`, lookups after the loop | Only the shadow's detector is on. | Stricter: the script's detector cannot make up for it. |
| `script/test_false_waits`, the runtime's own work | Time spent blocked is ignored. | As strict on its subject, which is time on a core. |
| `install/test_examples`, `runner/test_outcomes`, two more of `test_stale_lookups` | No stall counts. | The same assertions. **The examples' overlap is no longer tested at the defaults.** |
| `script/test_logged`, `test_sqlite_doubts`, `test_behind_file_objects` | They flush or set `PYTHONUNBUFFERED`, which they used to inherit. | The old assertions stay, and two have buffered cases too. |
| `support/waves`, `shadow/test_handoffs`, `shadow/test_fork` | The same patches in another form, and a stub for a connection. | As strict. |
| `protocol/test_channel`, `cluster/test_upgrade`, `runner/test_storm`, `client/test_retry_headings` | Cases of mixed protocols went with that code. | Outdated. Refusal is tested both ways. Real clients of 9f26cc19 and of this release were each refused by the other's cluster, and a run went on across the upgrade. |
| `script/test_last_moments` | A stop's lines stay, and a park is gone. | As strict: it compares the whole log, where one case compared its start. |
| `client/test_rows`, half a character | Another message. | Still refused. |

A sample of 131 tests from those folders was also run with the detectors as shipped, on a crowded machine, and none failed because of them.

The two fixes for a shadow that makes no plan are sound as read. A fork's end is noticed from the moment that it connects, and the rests between tries double, so one that can never load costs little.
A pass that is always at work still ends at its limit on CPU. Neither fix can change a result. The refusal of a half-done import was run only on Python 3.11.

## A read that is lost with a paused runner

`test_a_runner_paused_past_its_takeover_wakes_up_and_changes_nothing` wanted each question asked once. That held while a gateway sent, and saved, the lookups that follow a side effect to
the same server. Now the runner's session saves every read, so the answer that comes during the pause is lost with it and asked again, as a model's answer already was. The test now wants
exactly that one repeat, and that its first answer is never used. It costs one more call for each such read in flight on a lost runner.
