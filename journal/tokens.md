# Tokens, teams' names and stored keys

Everyone who submitted held the cluster's secret. A model that tried the cluster as a second team read another's output, deleted another's run
and took priority 1000. Only the chosen designs were built; the others were set aside by reasoning.

## Names

| Option | Why, or why not |
|---|---|
| A column for the owner, checked at each request | Two teams could not use one id, and a conflict would tell one of the other. |
| The team in every key | It rewrites `runs`, `records` and the sealed objects, whose encryption is bound to the id. |
| **The team in the stored id, `team:NAME/ID`** | Whatever is keyed by id is kept apart unchanged, and a team cannot even spell another's run. |

A trigger copies the team into a column, for lists. Building its index reads `runs` once and holds up saves: 0.08 s for 200,000 runs of no team.
Beside a team with 200,000 runs, a small team's list and pages took 3 to 12 ms, and the large team's 5 to 116 ms.
One table, `gateway/access.py`, opens routes and operations. Its test walks the real router, so a new route is closed until it has a line and a test.
A folder's hash is salted by team, and a team may name only a hash whose content it has uploaded.

## Checking a token

A cache would make a revocation wait for every gateway. So each request reads the store, and those that wait share a query.
`benchmarks/commands.py`, medians of 15 in turns, in ms, on three cores of a shared machine with a load of about 70:

| | Secret | Token | Secret, TLS | Token, TLS |
|---|---|---|---|---|
| `submit` | 62 | 64 | 151 | 102 |
| `submit --wait` | 128 | 139 | 200 | 156 |
| `show` | 109 | 123 | 209 | 155 |
| `list` | 113 | 115 | 148 | 113 |
| `Client.show` | 2.2 | 2.9 | 11.0 | 10.9 |

With 50 threads of one client process, a gateway answered 511 to 650 lists a second with the secret, and 501 to 548 with 50 tokens.
A gateway with no store answers 503 in words that the client knows, or a command would give up after 10 s of a failover.

## TLS with no file

A pin in the token or the URL would die with each rotation, which replaces the authority. So the client fetches the authority, with an HMAC under
the token's hash. Whoever has that hash and stands in the network could forge this, so the store keeps it encrypted. This client derives no certificate, and so starts sooner.

## Keys

Giving scripts a placeholder, which the gateway replaces, would hide a key from the team's own code. But it breaks commands, signed requests and all
that a script sends itself, and the script could still send the key to a server of its own. Masking output would break promise 1. So keys are variables, added at each attempt.

The first version parked a resumed run that had run a command, once its team's keys had changed, since replay compares a command's environment.
Stored keys now count as the runner's own variables do.

## The gateway's machine

A gateway sends what a script asks for, which could include a request for the gateway's own cloud credentials. Runners already left loopback to the script,
and now leave link-local addresses to it too. A name may resolve otherwise at the gateway, so for a team's run from another machine the gateway also
checks the address as it connects. Such requests share no connection with others.
