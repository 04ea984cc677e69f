# Runners that join

## The problem

A runner needed `cluster.toml`, and so the store's password and every data key. Adding a gateway meant restarting all runners, and a gateway
believed whatever any runner said of any run.

## Decisions

| Question | Chosen | Not chosen, and why |
|---|---|---|
| How a runner proves itself | A key derived from the secret and its name, token and team. It gets that once, over the API. | A row for each runner: it would have to be swept, and no runner could call again during a failover. The token's hash as the key: a backup would then hold credentials. |
| How a gateway knows which key | The hash of the identity is the first half of the caller's challenge. | A new handshake: runners of 0.3.0 could not have called during an upgrade. |
| Revoking | A runner is heard at once, but gets runs only when the store has confirmed its token. | Refusing it until then: a long stall of the store would end its scripts. |
| Which runs it may speak of | A ticket comes with each run, and any gateway can check it. | Reading the run's record: that row may not be saved yet, and a dead gateway's strays come in thousands. |
| Folders and kept files | Gateways open and seal them. | A key for each run: the stored formats would have changed. |
| Listed runners | `cluster node` derives the same membership, and then replaces its own program. | Joining over the API: they could not start while the store is down. Dropping the `Config`: the secret would stay in memory. A test searches that memory. |

A standby used to get a run's whole environment, to warm up for it. It now gets only the variables that an installer or a starting interpreter reads, and
teams' runs have no standby. So a team's resume may have to install packages first.

## Measured

`benchmarks/replace_runners.py`, once, on three cores of a shared machine: five teams' 300 runs on six joined runners, of which two were stopped and one killed, and
three more joined. All 300 were right, with one side effect each, and 32 had moved.

## Left open

`lookahead_runner_cores_needed` is one figure for the whole cluster, and has not driven a real autoscaler.
