# A batch whose rows had passed a limit was deleted without force

- **Found by:** A model that tested the operator's tools
- **How it showed:** `delete --batch` took a row that `delete` refused.
- **Cause:** The batch's counts have such a row as errored.
- **Fix:** `delete_batch` looks at the errored rows' endings.
- **Test:** `tests/client/test_crossing_commands.py`.
- **Cost:** One more read of those rows.
