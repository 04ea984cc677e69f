# An idempotent command that outlives a crash leaves its work in the folder

- **Found by:** A model that tested the core, when `test_what_is_left_of_such_a_command_is_ended_first` failed on a busy machine
- **How it showed:** The command went on appending to a file after the script was killed. A resume over 5 s later ended it and ran it again, and the file had the lines of both tries.
- **Cause:** A file that had changed over 5 s after the crash was taken for someone else's, though the command was still running.
- **Fix:** If the resume has to end the command, it restores what changed in the 5 s before that too. A change between the two spans may be anyone's, and parks the run.
- **Test:** `tests/script/test_commands.py`
- **Cost:** An edit to the folder beside such a command now parks the resume, or is moved to `displaced` if it came in the last 5 s.
