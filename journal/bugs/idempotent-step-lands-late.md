# An idempotent step landed after later ones

- **Found by:** A model that checked a record of clients' requests
- **How it showed:** A paused runner woke, and deployed v1 over v2.
- **Cause:** A resume repeated the step without asking whether its first try was over.
- **Fix:** The repeat waits until the earlier scripts, or the request's gateway, are known to have ended, and parks after 60
  s.
- **Test:** `tests/faults/test_late_nodes.py`: test_an_idempotent_command_is_repeated_only_once_its_first_try_has_ended.
- **Cost:** If a machine is lost for good in such a step, the run needs `settle --not-done --force`.
