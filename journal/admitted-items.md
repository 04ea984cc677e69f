# What became of the admitted faults and the leads

Two models that wrote none of the code listed what the journal, the tests and the docs admitted at 86da5a3f, and numbered the items for the script's side and the cluster's.
The models that tested each part left leads. This table has the outcomes of those that may lose data, repeat a side effect, answer wrongly or leak. A lead that is not here has not been tried.

| Item | What it is | Outcome | Evidence |
|---|---|---|---|
| script 1 | A global's file or `__del__` at exit | fixed | [unclosed_archive_lost_at_exit](bugs/unclosed_archive_lost_at_exit.md) |
| script 2, cluster 38 | A token made from the clock is old after a resume | within the brief | It is what Python sends after a pause of that length. `transport/test_as_the_client_would.py` |
| script 3 | what C code read differs on a resume | fixed for opens and listings (park); open for stat, access and draws | test_files_of_c_code.py; xfail in test_files_still_open.py |
| script 21, 23 | `displaced` is not encrypted; addresses and keys may change | not run | By reading: `displaced` has copies of the user's plain files, with their modes, in a private folder. Threads' unequal calls may still swap keys. |
| script 25 | Log servers' lines and Datadog's metrics are repeated | fixed; open for exports after the last call | [log_lines_and_metrics_sent_again](bugs/log_lines_and_metrics_sent_again.md) |
| cluster 25 | A server admits only gateways | fixed | [server_that_admits_only_gateways_refuses_runners](bugs/server_that_admits_only_gateways_refuses_runners.md) |
| cluster 32, 33 | Runners' variables; a live reader gets both tries | open; standard error's first tries not tried | Reasons in [retry-proves-or-parks.md](retry-proves-or-parks.md) |
| cluster 44 | A retry writes whole files again | fixed for a file that is gone (park); open for one that is there, where [a fix failed](retry-proves-or-parks.md#what-failed) | [retry_delivers_taken_file_again](bugs/retry_delivers_taken_file_again.md). A row that is resumed by itself still leaves its local batch's quota. |
| cluster 47 | A repeated submit with no id | no fix is possible; stalled uploads not tried | [unanswered_submit_runs_twice](bugs/unanswered_submit_runs_twice.md) has the failed attempt |
| script 4 | Consumed calls are asked again | open for a raw socket; the rest within the brief | [raw_read_made_again](bugs/raw_read_made_again.md). A finished tool's workers were not asked again, and an unfinished one's were. A quick function gave the same value |
| script 10 | Both tries of a cut stream show on standard error | repeated; not changed | Each attempt wrote its own words there as they came, and standard output had only the second answer. Shown words cannot be taken back |
| script 37 | A quick closed function is sent twice | not repeated | 24 calls of about 1 ms, behind slow ones, each went once. A second copy would be a wasted guess |
| script 39 | The monotonic clock passes the seal | not repeated for unmarked work; fixed for `pure=True` | [pure_work_reads_monotonic_clock](bugs/pure_work_reads_monotonic_clock.md) |
| script 5, cluster 28 | A retry after a timeout is sent | within the brief | It is a new occurrence, as under Python |
| script 6 | An early result misses another's change | within the brief | The promise is equality with a run in which each call gave its recorded result |
| script 7, cluster 30 | A stall draws out a timeout around a command or computation | open; a fix was weighed and not built | [deadlines-in-stalls](deadlines-in-stalls.md#a-timeout-around-a-command-or-a-computation) |
| script 8 | C code repeats changes in a local run's folder, $TMPDIR, ~/.cache | fixed for a consumed file in the run's folder (park); rest open, now a known issue | journal/watching-c-code.md; xfail in test_files_still_open.py |
| script 9 | The runtime shows | open | [stand_ins_show](bugs/stand_ins_show.md) |
| script 11 | A held destructor hangs the exit | fixed | [held_destructor_hangs_exit](bugs/held_destructor_hangs_exit.md) |
| script 12 | A marker file after a self-kill | fixed in a branch; open outside one | [marker_skips_rest_of_branch](bugs/marker_skips_rest_of_branch.md) |
| script 13 | change before the next call; listings on threads | fixed (park), but for one clock tick | test_files_of_c_code.py |
| script 14 | mmap or C writes to an open file; C prints | fixed for maps' last state and C appends (park); open for prints and overwritten bytes | test_files_of_c_code.py, test_files_still_open.py |
| script 15 | a task's change before a park | open; a fix failed | [resumes-still-open.md](resumes-still-open.md) |
| script 16 | Replay skips a SQLite function that looked idle in one call | fixed | [sqlite_function_judged_by_one_call](bugs/sqlite_function_judged_by_one_call.md) |
| script 17 | select.poll readiness | fixed; open for a read that does not block | [poll_not_recorded](bugs/poll_not_recorded.md) |
| script 18, cluster 31 | fork's or server's change on another machine | fixed for a side-effect tool's forks (park); open for servers | test_commands_elsewhere.py |
| script 19 | Modules as they are now | not repeated | An edit parks once it reaches output, a file, a tool or a command: test_modules_and_log_servers.py |
| script 20 | An older copy of a local run's state repeats side effects | no fix is possible | One disk is the only witness, and its old copy equals a real crash at that point |
| script 22 | A variable that holds data is taken for a secret | fixed | [changed-secrets.md](changed-secrets.md) |
| script 24 | An agent behind a model's name starts early | within the brief | The user has marked that route. An answer that stays stored is [fixed](bugs/unused_guess_stays_stored.md) |
| script 26 | A model call overtakes a command | fixed in part, open | [model_call_overtakes_command](bugs/model_call_overtakes_command.md), [an attempt](early-calls-still-open.md) |
| script 27 | An unlocked `read committed` query may differ when made again; packages' code in a statement is assumed stateless | within the brief (query); not tried (packages) | By reasoning: the script keeps the rows that it had, as if the other commit came just after its read. Writes that copy or overwrite now need [proof](statements-made-again.md). |
| script 28 | A dead MySQL session behind a proxy; parks at large results | not tried | A wait or a park, by the docs |
| script 29 | A statement that now raises cannot be accepted | fixed | `settle --done`: [redone_statement_that_raises_parks_for_good](bugs/redone_statement_that_raises_parks_for_good.md). Tested with a unique key, not with `returning id`. |
| script 32 | `peek` copies see other rows | within the brief | Only guesses see them. The lock that one took is [fixed](bugs/peek_takes_lock_in_view.md) |
| script 33 | A skipped tool loses a library's state | fixed in part, open | [skipped_tool_loses_library_state](bugs/skipped_tool_loses_library_state.md) |
| script 34 | tracer leaves a busy thread | fixed (park) | busy_thread_outlasts_tracer |
| script 35 | link by C code | fixed earlier | c_link_delivers_again |
| script 36, 40 | A lookup predates C code's wait | fixed for unknown libraries; open for known packages | [unknown-means-stale.md](unknown-means-stale.md), [c_read_that_does_not_block](bugs/c_read_that_does_not_block.md) |
| script 38 | A streamed guess is held, so a first-byte watchdog can fire | fixed for timers; open for the clock | [held_stream_fires_watchdog](bugs/held_stream_fires_watchdog.md) |
| script 42 | Needless parks with databases | not tried | Parks only |
| script 45 | The test that CI refused | fixed | [garbage_taken_for_use_of_address](bugs/garbage_taken_for_use_of_address.md) |
| cluster 1 | Collapse after a zone is lost | not repeated | 9 gateways on one full core, 240 live runs: journal/proof-on-many-machines.md. Stays in the README |
| cluster 9, 11, 18, 19 | Losses of which no copy exists | open | Proofs in journal/what-a-restore-proves.md (read, not rerun) |
| cluster 10 | Zeroed page, small tables | fixed | tests/cluster/test_spare_rows.py, and once on a real cluster |
| cluster 10 | Zeroed page of large values | fixed | [zeroed_page_of_large_values_is_not_repaired](bugs/zeroed_page_of_large_values_is_not_repaired.md) |
| cluster 10 | Zeroed page of `sizes` or `deleted`; a run hit twice | not repeated; not tried | In one try with both pages zeroed, a run was read and saved whole. Its count began again, as did a deleted id's epochs, so a second fault could pass unseen. |
| cluster 13 | Shared prefix | fixed | [silent_store_loses_unfinished_runs_files](bugs/silent_store_loses_unfinished_runs_files.md) |
| cluster 14 | TRUNCATE after a dump's snapshot | fixed earlier | Staged on a primary in tests/cluster/test_bucket_restores.py, which loses the rows without the backup's lock. The second failover was not staged again. |
| cluster 21 | A restore leaves out deleted rows | fixed | [restore_leaves_deleted_rows_deleted](bugs/restore_leaves_deleted_rows_deleted.md) |
| cluster 17 | A deleted run's id starts a new run | within the brief | Its record was deleted on purpose, or by the operator's setting |
| cluster 22 | Restore brings back revoked tokens | fixed | tests/cluster/test_team_leaks.py. Budgets still forget calls that a restore lost |
| cluster 22, 23, 48 (upload), 54, 55, 57 | Tokens outlast rotation; old data; uploads; false usage; join tokens; root | within the brief | Reasons in journal/security-limits.md |
| cluster 26 | A paused runner's late write | not repeated | A probe parked; tests/faults/test_late_nodes.py; journal/late-writes.md |
| cluster 27 | A paused gateway's late request | open | Repeats only a read. xfail in tests/transport/test_upstream.py; README; journal/late-writes.md |
| cluster 39 | Waits behind guesses, cancellable | open: 6 waits of 0.10 to 0.18 s in 236 runs | journal/limits-of-quotas.md |
| cluster 41 | Unwatched call passes quota | open | journal/limits-of-quotas.md |
| cluster 42, 43; leads, quota | | not tried | |
| cluster 45 | A repeated id with other data; rows of totals | fixed | [repeated_submit_ignores_other_data](bugs/repeated_submit_ignores_other_data.md), [totals_row_runs_as_data](bugs/totals_row_runs_as_data.md) |
| cluster 46 | Unread locks; a computed version; a computed path | fixed; fixed; open | [computed_version_reads_as_0](bugs/computed_version_reads_as_0.md); the reason for the last is in [retry-proves-or-parks.md](retry-proves-or-parks.md) |
| cluster 48, 51, 52 | Teams reach loopback, link-local and private addresses | fixed | tests/runner/test_enclosures.py. [security-limits.md](security-limits.md) says why not if every gateway listens on loopback |
| cluster 53 | A team exhausts its runner | fixed for one script's processes and messages; open for cores, memory and disk | [one_script_exhausts_its_runner](bugs/one_script_exhausts_its_runner.md), [security-limits.md](security-limits.md) |
| cluster 56 | A reader of the store forges a certificate | fixed | For new tokens: tests/cluster/test_team_leaks.py |
| cluster 58 | Budgets miss workers' calls | fixed | tests/cluster/test_budget_waits.py |
| cluster 58 | Budgets miss commands' calls | open | xfail there; the reasons are in [charging-once.md](charging-once.md#commands) |
| cluster 60, 61 | Loosened checkers | fixed | [chaos_checks_were_loose](bugs/chaos_checks_were_loose.md) |
| README | A psycopg pipeline, and LangGraph's `PostgresSaver`, park for good | fixed | [psycopg_pipeline_parks_for_good](bugs/psycopg_pipeline_parks_for_good.md) |
| README | Parks after `cancel()`, or at a closed cursor's attributes | fixed (`cancel`); open (attributes) | tests/script/test_databases.py |
| README | A restarted MCP server has lost its memory | open | It parks first; not attempted. xfail in tests/script/test_mcp.py |
| README | A failed gRPC upload waits for its generator | open | [grpc_upload_waits_for_generator](bugs/grpc_upload_waits_for_generator.md) has the failed attempt |
| README | PyMySQL's `RuntimeError` under gevent | not tried | |
| README | retry repeats C appends | fixed (park) until the retry is past the earlier run | tests/client/test_retry.py |
| README | rollback displaces outside files | fixed (park after the second try; like names pass) | test_restarts.py |
| README | tight appends | fixed | test_tight_appends.py |
| README | another writer's equal line | fixed, but for a kill in that write | Proof in [logs-are-appends.md](logs-are-appends.md) |
| README | team's rename raises | fixed for os.rename/replace; open for os.link and C code | test_enclosures.py |
| README | earlier release's cluster runs lose lines | fixed (proof or park) | test_old_snapshots.py |
| README | 0.3.0's runs: writes beside threads unchecked | open, not tried | existing xfail |
| README | Text buffered at the first thread | fixed, but for a file's as a skipped tool begins | [text_at_first_thread_not_compared](bugs/text_at_first_thread_not_compared.md) |
| README | tryout's C code in $TMPDIR; spare folder's old path | fixed (park); tested by rule, not under the real fault | journal/bugs |
| README 8 | A replaced cluster.toml | fixed | tests/cluster/test_secrets.py |
| README 17 | Commits wait for three replicas | open | Proof in journal/damaged-disks.md; xfail in test_start_gate.py |
| README: busy page | Status 200 that says "busy" | open | argument in journal/limits-of-quotas.md |
| README: deadline from the clock; cluster 29 | Clock deadlines, Timer, fatal alarm, trio, gevent | fixed in part (held, or a park); open for sleeps, libraries and readings not followed | script/test_slot_waits.py, faults/test_stalled.py; budget, move and save paths not tested |
| README: wait for a slot; cluster 28 | It counts against the script's timers | fixed, with the README's remainder | script/test_slot_waits.py |
| README: aiohttp total | Over 256 queued | fixed by an estimate, in-process test only | transport/test_scripts.py |
| README: raw socket and lock; tool passes quota | 10-minute stall; excess | fixed; idle generator and C code open | script/test_slots.py |
| README: local resume waits | Endless stream | fixed for GET (30 s), open for POST | transport/test_giving_up.py |
| README: stream dies with node | | open for a gateway; a fix was built and undone | [killed_gateway_parks_printed_stream](bugs/killed_gateway_parks_printed_stream.md) |
| leads, clients | aiohttp accepts bytes after the end of an answer | within the brief | Repeated with three framings. Plain aiohttp raises only if they come in the same read as the answer. When they came 0.2 s later, it gave what the runtime gives. |
| leads, clients | A WAL reader sees a command's later commit | fixed | [sqlite_redo_misses_other_programs](bugs/sqlite_redo_misses_other_programs.md) |
| leads, clients | A reopened PostgreSQL cursor gives later rows | fixed | [redone_update_overwrites_later_commit](bugs/redone_update_overwrites_later_commit.md) |
| leads, clients | A watch misses `EXPIRE`; `reset()` keeps `SELECT` | fixed | [redis_watch_misses_expiry](bugs/redis_watch_misses_expiry.md) |
| leads, clients | `sqlite3.Connection(path)` parks; psycopg2's `reset()` parks | fixed; open | [sqlite_connection_made_directly_parks](bugs/sqlite_connection_made_directly_parks.md). `reset()` still parks in the clients load. |
| leads, clients | Ctrl-C undoes `chdir` under a worker; an async tool swallows its cancellation | not repeated | One run each: the first parks, and the second is right |
| leads, clients | `os.system` stopped by Ctrl-C, then `sys.exit(1)`, is replayed as a failure | within the brief | Repeated. `os.system` hides Ctrl-C from its caller, so Python gives the script that failure too. |
| leads, clients | A `logging` line from a `finally` stays after Ctrl-C | fixed | [logs-are-appends.md](logs-are-appends.md) |
| leads, moves | owners and xattrs dropped | fixed; sparseness not tried | test_moved_programs.py |
| leads, moves | popen_writes_db, popen_readdb, popen_import | not repeated | A load of 258 moves |
| leads, moves | A to B to A with outside files | rule changed from reading; not run | other_machine_lacks_skipped_tools_files.md |
| leads, moves | Contents.is_at size only; packs under faults | not tried | |
| leads, teams | `http.client` with a short timeout; an install's `OSError` | fixed | [short_timeout_avoids_budget](bugs/short_timeout_avoids_budget.md), [odd_package_rests_every_runner](bugs/odd_package_rests_every_runner.md) |
| leads, teams | A rename into a shared folder; a command's FIFO, module or file in /dev/shm | not repeated | Two tries each, across a killed runner. A key in a command's file, and Linux 5.12, were not tried. |
| leads, early | `peek` takes a lock; an iterable POSTs | fixed | [peek_takes_lock_in_view](bugs/peek_takes_lock_in_view.md), [iterable_with_cursor_sends_side_effect_early](bugs/iterable_with_cursor_sends_side_effect_early.md) |
| leads, batches | A top module shadows a standard one; an extra of extras; a mark in joined files | fixed | [top_module_shadows_standard_one](bugs/top_module_shadows_standard_one.md), [extra_that_names_extras_installs_nothing](bugs/extra_that_names_extras_installs_nothing.md), [totals_row_runs_as_data](bugs/totals_row_runs_as_data.md) |
| leads, early | Pure work draws one id | fixed | [pure_work_draws_one_id](bugs/pure_work_draws_one_id.md) |
| leads, store | `_STATE` reads the position too early | fixed | tests/cluster/test_positions.py, with a stand-in server |
| leads, operator | Undoing a restore loses objects | fixed | [undone_restore_lacks_objects](bugs/undone_restore_lacks_objects.md) |
| leads, operator | A gateway with an empty disk starts first | open | The reason is in [what-a-restore-proves.md](what-a-restore-proves.md) |
| leads, operator, store | A stale `cluster up --quota`; a lagging chain's folder; 0.1.0's temporary file; late PUTs; an hour's ignored reports; counts after a failover; a hung bucket's readers | not tried | |
| leads, retries | A retry resumed after the earlier run; a local cancel; a batch's `turn` | fixed | [retry_resumed_after_earlier_run_went_on](bugs/retry_resumed_after_earlier_run_went_on.md), [local_cancel_spares_retried_runs_command](bugs/local_cancel_spares_retried_runs_command.md), [overtaken_batch_retry_repeats_effects](bugs/overtaken_batch_retry_repeats_effects.md) |
| README | A retry's numpy draws, older runs' accounts and new tokens | fixed; no fix is possible for opaque tokens | [retry_repeats_numpys_draws](bugs/retry_repeats_numpys_draws.md), [retry_of_older_run_compares_no_account](bugs/retry_of_older_run_compares_no_account.md), [retry_parks_with_a_new_token](bugs/retry_parks_with_a_new_token.md) |
| leads, teams: Process.join(timeout) | Runs out while the worker waits | fixed for slots; budget not tested | script/test_slot_waits.py |
| leads, batches | Repeating `retry --batch --repeat-effects` retries rows that failed again | fixed over HTTP; the command typed twice still retries twice | journal/bugs/repeated_batch_retry_repeats_effects_again.md |
| leads, batches | Rows past their limit are deleted unforced, and cannot go on | fixed | [batch_past_its_limit_is_deleted_unforced](bugs/batch_past_its_limit_is_deleted_unforced.md), [batch_row_over_its_limit_cannot_go_on](bugs/batch_row_over_its_limit_cannot_go_on.md) |
| leads, retries | A repeated HTTP retry makes two runs, since `Idempotency-Key` is ignored | not reproduced | A retry is named by its code and options, so it needs no key: tests/client/test_crossing_commands.py |
| leads, retries | A repeated submit after `retry --batch --env`; a restored run lacks its warning | fixed | [repeated_batch_refused_after_retry_with_env](bugs/repeated_batch_refused_after_retry_with_env.md), [restore_revives_run_without_its_retry](bugs/restore_revives_run_without_its_retry.md) |
| leads, operator | `prune` deletes the rows of a running batch | fixed | [prune_deletes_queued_rows](bugs/prune_deletes_queued_rows.md), [prune_deletes_running_batchs_rows](bugs/prune_deletes_running_batchs_rows.md) |
| leads, moves | Relief of slow nodes was not tried | fixed | Tried with connectors; a tryout sent log records: journal/bugs/tryout_sends_log_handlers_requests.md |
| leads, clients | MCP and agent frameworks were not tried | open | Fixed except two kinds of cut feed: tests/transport/test_feeds_and_tasks.py |
