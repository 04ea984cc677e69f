# A team's script can keep calls from its budget

- **Found by:** A model that read the docs' limits
- **How it showed:** A call that a command makes is in no usage. A script that forges its messages can likewise misstate a call that it sends itself.
- **Cause:** The script has its team's key and its runner's network, so no node need see the call.
- **Fix:** Open. Checking a script's reports would close nothing while it can send with no report. It takes a network namespace whose only way out is a node, which was not tried. That would also close the runner's own services to teams.
- **Test:** `tests/cluster/test_budget_waits.py`: test_a_teams_script_has_no_connection_that_no_node_sees, which is expected to fail.
- **Cost:** None.
