# A power cut left commands' files empty

- **Found by:** A model that tested disks and power cuts
- **How it showed:** The resume went on with them.
- **Cause:** The record has nothing of them, and trusted them.
- **Fix:** The run parks if the machine went down within a minute of a command's end.
- **Test:** `tests/script/test_files_proof.py`: test_what_a_command_wrote_just_before_a_power_cut_is_not_trusted.
- **Cost:** Such a run parks even if the command wrote nothing.
