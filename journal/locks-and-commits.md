# No shared lock waits for a replica

PostgreSQL keeps a transaction's locks until its synchronous commit has returned. So each lock that all gateways take made a round last
gateways x commit time: those for shares, notices, a lost gateway's ledger, a deposal and usage.

**Rule:** such a statement commits without waiting, and a barrier follows it on the same connection. Nothing was ever believed before a barrier,
so this weakens nothing. A gateway that reads another's change also believes it only after its own barrier, which lies later in the log.

| Option | Outcome |
|---|---|
| Mend each lock by itself: close a ledger once, notify apart, divide a pool in one statement | Not built. It is five changes of the protocol, and a sixth lock would bring the fault back. |
| Commit first, and wait afterwards | Built, in one expression. |

With 36 gateways and commits of 0.5 s, 86da5a3f had fallen from 97 calls a second to 17, with 18 false deposals, by its finder's count.
With the rule, one run on a busy machine fell from 101 to between 58 and 77, with none.
With commits of 0.1 s they made 84 calls a second of the 117 that the quota allows, where they had made about half.
With streams and a team's budget, on a busy machine, they fell from about 55 calls a second to between 19 and 33, with no deposal, park or failure, and at most 434 connections.

Gateways whose own cores are full were another suspect in [the collapse on many machines](proof-on-many-machines.md). This rule does not touch that.
