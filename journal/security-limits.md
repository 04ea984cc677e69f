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

A team's script can still use up its runner's cores, memory, disk or processes. Bounding that takes control groups, which an ordinary user's runner cannot count on. It was not tried.
