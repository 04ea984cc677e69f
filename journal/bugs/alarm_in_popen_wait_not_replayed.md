# An alarm that rang in a wait for a command did not ring there on replay

- **Found by:** A model that tested ordinary scripts
- **How it showed:** The resumed script took the command for a quick one, and the alarm then broke a later call.
- **Cause:** Only calls and sleeps noted an alarm. A replayed command ends at once.
- **Fix:** While the timer is set, a wait for a `Popen` notes whether it ran out there, and replay rings it.
- **Still open:** A read of the command's pipe. That parks only if the script later sets or clears the timer in the run too.
- **Test:** `tests/script/test_beside_commands.py`: test_an_alarm_rings_in_the_wait_for_a_command_in_which_it_did.
- **Cost:** One entry for each such wait.
