# An idempotent command that outlives a crash leaves its work in the folder

- **Found by:** A model that tested the core, when `test_what_is_left_of_such_a_command_is_ended_first` failed on a busy machine
- **How it showed:** The command went on appending to a file after the script was killed. A resume over 5 s later ended it and ran it again, and the file had the lines of both tries.
- **Cause:** A file that had changed over 5 s after the crash was taken for someone else's, though the command was still running.
- **Fix:** If the resume has to end the command, it also restores what has changed since the resume began. Any other late change may be anyone's, and parks the run.
  A first try restored all that had changed in the last 5 s. A model that tried to break it lost an edit that it had made just before the resume.
- **Test:** `tests/script/test_commands.py`
- **Cost:** An edit to the folder beside such a command now parks the resume.
