# A resume spoils a shared log of a run that an earlier release began

- **Found by:** A model that tried to break the fix of [commands_lose_lines_of_shared_log](commands_lose_lines_of_shared_log.md), with random scripts
- **How it showed:** 86da5a3f began a script that wrote a line to the file which was its `Popen`'s output, and was killed. In about half of the resumes, the line came twice, with no park.
  After Ctrl-C, a log that a pool of `subprocess.run`s had appended to was empty once the upgrade's park was settled. The build before that fix did the same.
- **Cause:** An earlier record does not say whether the script had only waited for a command, so replay takes each end's copy of the file for exact.
- **Fix:** None. Runs that this build begins were right in about 200 such scripts.
- **Test:** `tests/script/test_format3.py::test_a_line_beside_a_commands_is_not_written_twice`, an expected failure. 86da5a3f made its record.
- **Cost:** None.
