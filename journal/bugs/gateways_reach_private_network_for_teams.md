# Gateways reached their private network for a team

- **Found by:** A model that read the docs' limits
- **How it showed:** Requests and callbacks were kept only from a gateway's own machine.
- **Cause:** The guard listed what was closed.
- **Fix:** It lists what is open: public addresses, and `$LOOKAHEAD_TEAM_NETWORKS`. It judges the address that is connected to, so a name cannot get round it. A variable can be set before a rolling upgrade.
- **Test:** `tests/cluster/test_team_leaks.py`. Private addresses are tested only as arguments of the guard, and nothing is sent to them.
- **Cost:** An operator has to list the private servers that teams use.
