# What looks like a hole, and why it stays

| Case | Reason |
|---|---|
| Tokens and teams' keys outlast `rotate-secret` | They do not derive from the secret. Ending them would shut out every team and joined runner at each rotation, and only its provider can end a key. |
| A rotation does not encrypt old data again, and backups keep deleted runs | Whoever has an old disk or backup and its secret keeps both, whatever the cluster does later. |
| Ids, script names and submitters are in clear | The store sorts and joins by them, and the manual says so. |
| An upload lies in clear in a gateway's folder while it is packed | Only the gateway's user can enter that folder, and that user has `cluster.toml`, which opens everything. |
| A script can understate its usage | It has the provider's key, and can use a connection that no node sees into. It cannot gain budget, since a negative count is ignored, nor charge another team. |
| A join token gets runs, with their keys | A runner has to have them. A token for one team gets only that team's. |
| A runner with no namespaces runs its token's team without walls | No other team's run and no secret of the cluster is ever there. |
| A team's runs can reach each other, a server may echo its key into its answers, and `--submitter` is not checked | All of that stays within one team, whose members share a token and its keys. |
| Under root, or with `trust_scripts`, a script of no team can read the secret | Only someone who has the secret can submit one, and it may do all that the runner's user may. |
| Teams are not kept from the network if every gateway listens only on loopback | Only a process on that machine can submit, and it reaches the same addresses itself. A proxy or tunnel changes that, but its connections cannot be told from a local client's, so whoever adds one has to set `LOOKAHEAD_TEAM_NETWORKS`. Confining all such clusters would cut off their model servers, which are on loopback, where no list opens them. |

A quota does not open a private server to teams. It names no address, and a script chooses the quota of any URL, so that would open them all.

A team's script can still use up its runner's cores, memory or disk, and two can use up its processes. That costs other runs time: scripts have a lower priority than nodes, and the kernel ends the largest script first.
`RLIMIT_AS`, `RLIMIT_CPU` and `RLIMIT_FSIZE` bound one process or file, and not a script. Control groups would, but an ordinary user's runner cannot count on them, and they were not tried.
