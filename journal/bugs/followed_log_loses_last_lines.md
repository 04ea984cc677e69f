# A followed log lost its last lines on a resume

- **Found by:** A model that tested ordinary scripts
- **How it showed:** `while child.poll() is None: text += log.read()` had only the first line after a kill in the next call, and posted that.
- **Cause:** The polls were forgotten and the reads were not, so the last read was given the first one's bytes.
- **Fix:** That of [forgotten_look_sees_own_later_work](forgotten_look_sees_own_later_work.md).
- **Test:** `tests/script/test_beside_commands.py`: test_a_look_stands_once_the_scripts_own_work_has_gone_on.
- **Cost:** None of its own.
