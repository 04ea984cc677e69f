"""Each script in the folders here shows a bug on the real programs, which is open unless it is listed as fixed.

It exits with 1 while the bug is there, 0 once it is gone, and 2 if this machine cannot run it. With `--control` it
leaves the trigger out. The causes in their docstrings come from reading, and the fixes there are untried.
"""

import os
import subprocess
import sys
from pathlib import Path

import pytest

BY_CHANCE: set[str] = set()
FIXED = {
    "buffered_log_repeats_lines_on_resume",
    "claim_by_another_worker_taken_for_own",
    "clean_up_takes_back_a_workers_line",
    "emptied_spool_gets_old_lines_back_beside_threads",
    "lock_file_freed_by_ctrl_c_loses_others_update",
    "replay_remakes_a_lock_folder",
    "lock_file_emptied_beside_thread_parks",
    "replay_remakes_shared_temp_file_without_its_lock",
    "retry_answers_with_another_accounts_result",
    "retry_drops_equal_effect_of_later_item",
    "retry_gives_new_items_old_ids",
    "retry_ignores_commands_folder_and_variables",
    "retry_repeats_files_named_by_tempfile",
    "retry_repeats_numbered_files",
    "retry_reuses_answers_about_files_it_has_rewritten",
    "sqlite_failed_script_loses_its_pragmas",
    "sqlite_waiting_insert_taken_for_committed",
    "threads_clean_up_at_ctrl_c_stays_unnoticed",
    "truncate_of_appended_file_is_lost_on_resume",
    "workers_finally_after_exception_is_not_taken_back",
    "handled_signal_voids_finished_commands",
    "upgrade_loses_lines_of_pools_commands",
    "busy_thread_outlasts_tracer",
    "c_listing_on_thread_sees_later_files",
    "c_outbox_delivered_twice",
    "c_read_sees_replaced_file",
    "closed_database_has_other_bytes_after_move",
    "mapped_write_not_compared",
    "moved_tool_temp_folder_loses_line",
    "settled_stream_splices_two_answers_in_file",
    "c_link_delivers_again",
    "data_variable_taken_for_secret",
    "rotated_key_in_tool_argument_parks_for_good",
    "skipped_tool_loses_library_state",
    "closed_connections_old_session_keeps_its_lock",
    "cut_off_script_keeps_using_database",
    "grpc_cancel_drops_replayed_messages",
    "grpc_metadata_is_not_compared",
    "mysql_init_command_is_not_judged",
    "mysql_procedure_gets_last_insert_id_0",
    "log_handler_of_a_package_sends_again",
    "redis_async_watch_of_skipped_tool",
    "redis_subscription_of_skipped_tool_is_lost",
    "stall_locks_shared_sqlite_database",
    "redone_transaction_copies_later_rows",
    "smtp_session_rebuilt_without_greeting",
    "smtp_subclass_loses_state",
    "sqlite_autocommit_off_parks",
    "sqlite_temp_table_gets_a_later_time",
    "sqlite_temp_table_refilled_from_later_rows",
    "redone_transaction_has_another_now",
    "resume_repeats_insert_through_database_in_tmp",
    "sqlite_autocommit_loses_write",
    "sqlite_lastrowid_is_0_after_resume",
    "sqlite_upsert_in_open_transaction_parks",
    "listing_order_changes_on_other_disk",
    "resume_empties_unlistable_folder",
    "resume_loses_files_of_unlistable_folder",
    "resume_fails_on_open_read_only_file",
    "stderr_line_lost_at_sigterm",
    "tryout_repeats_first_statement",
    "tryout_reverts_live_temp_file",
}
SCRIPTS = [
    pytest.param(
        path,
        id=path.stem,
        marks=pytest.mark.xfail(
            path.stem not in FIXED, reason="it is open", strict=path.stem not in BY_CHANCE, raises=AssertionError
        ),
    )
    for path in sorted(Path(__file__).parent.glob("*/*.py"))
    if "\nTrigger:" in path.read_text()
]


@pytest.mark.parametrize("script", SCRIPTS)
def test_the_bug_is_gone(script, scripts):
    env = os.environ | {"PYTHONDONTWRITEBYTECODE": "1"}
    done = subprocess.run([sys.executable, script], env=env, cwd=scripts.folder, capture_output=True, text=True)
    if done.returncode not in (0, 1):
        pytest.skip((done.stdout + done.stderr)[-300:])
    assert done.returncode == 0, done.stdout
