# An idempotent command on a thread ran again with no rollback, beside its old copy

- **Found by:** A model that tested the core
- **How it showed:** A thread built while the main thread made calls. After a kill, the resume exited with 0 and the
  build's lines were there twice.
- **Cause:** Calls that the main thread had yet to replay counted as a sign that the script had gone on after the
  command, as after starting a server.
- **Fix:** Only the command's own thread counts. A `Popen` that is started again has its old copy ended in any case.
- **Test:** `tests/script/test_commands.py`:
  test_such_a_command_on_a_thread_is_taken_back_though_the_main_thread_made_calls_beside_it, and the next.
- **Cost:** Such a resume can park where the rollback is not safe. A process that outlasts its tool still gets no
  rollback, which would take from a server the data that it has confirmed.
