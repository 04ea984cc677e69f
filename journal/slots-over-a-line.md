# A try asks its gateway for a slot

## The problem

`Flight` had 80 fields. It held a slot, sent the request, judged the answer, and read and wrote what all of a gateway's runs
share: the quota, the hosts' windows, the account of guesses, the ledger and the team's budget. Retries, vetting and the
occurrence reached through it into the same objects. With the session on its runner, none of those is at hand, and a gateway has
about 2 ms of CPU for all that a call costs it.

## What was built

A try (`reading`, `tries`, `flight`) is the runner's. Its `Claim` is the gateway's. `bookings` has the records between them, and a local
run joins the same two ends in one process. The second send loop, in `runner/sender.py`, is gone.

The waits for a seat, a prompt's leader and the budget are stages of the claim, so they cost no message. A call that goes well costs an
`Ask`, a `Grant` and an `End`, and a `Reached` that travels with the script's trail.

| 30 scripts of 100 calls, two thirds of them batches, on the virtual clock | For a call |
|---|---|
| Messages to the gateway | 3.06, of 216 bytes together |
| The gateway's CPU for decoding and checking them, the claim, the quota's steps and the usage | 0.58 and 0.65 ms in two runs |

That was on a machine with a load of 80, and leaves out the socket, the ledger and saving. The profile is flat: `Quota.step` and `Quota.release` are 29% of it.

## How a runner judges a failure

| Option | Verdict |
|---|---|
| The runner keeps a mirror of each provider's account | Not built. Every guess of every run would have to reach 1,000 runners. |
| The gateway decides on retries | Not built. It would need the state of each occurrence, and `retries` would be cut in two. |
| The runner asks for a `Scene` when a part is in doubt, and judges as before | Chosen. One round trip for a failure, and for a needed lookup that had no guess beside it at its grant. |

Three things failed on the way, and the existing tests showed each.

- A failed try first ended only after its scene had come. The controller then counted refused calls as still in flight, and took the provider's limit to be higher
  than it was. Calls that their server always cuts were sent 6 times, where the test allows 5. So the `End` now goes before the question.
- The time of a call at the grant is stale for a stream that is reached much later. A wary run then held a stream back for 0.25 s, and not for twice a call. A session now keeps its own latest answer's time.
- A try was charged by name only if its runner knew that it had moved. An `End` that went to a gateway which had just been paused then never reached the next.

What answers from a host look like (`likeness`) is now learnt by each runner, since the gateway sees no answers. A runner's first lookups at a host have less to be compared with. That cost was not measured.

## Charging once

Two gateways may hear of one try's end. A charge by name is kept once, but costs the store a row for each call. So the runner keeps each bill until
its gateway asks it to forget them, every 2 s, and gives any that it still has to the next gateway. After the answer, the gateway adds them to plain sums.
If the script leaves first, both gateways charge by name. A team with a budget is always charged by name, so that what is set aside comes free at once.

## Never above the quota

- A slot stays with the link on which it was given, and the runner answers any gateway's `Recount` of that link. So a call that the script makes itself no longer has to ask again after a move.
- A grant is void if its link has closed, or was silent for 8 s, before the request leaves.
- A gateway has the relay hang up on a cancellable guess. The script may reach that guess in the same moment, so it is shown nothing until the gateway has confirmed the promotion.
- A runner that restarts may have left calls at a relay. If its gateway is lost too, its slots now rest for the longest call, even under a cancellable quota.

A runner sends reads itself, with keys that it has. So a gateway can bound what it grants and clamp what it is told, but cannot see a request that a runner sends without asking.

## What a second reader found

A model that had not written this put loads on real clusters, with a mock provider that counts its own calls, and killed, paused and drained nodes.

| Load | Result |
|---|---|
| 12 slots, cancellable or not, 13 faults | Never over 12. The load came back after each. Usage had 733 and 330 calls, where the server had 730 and 328. |
| `lookahead chaos --no-cancellable`, 14 faults | All promises kept. No run parked. |
| 100 requests a minute, 5 faults | At most 97 in a minute. Usage was exact. |
| A budget of 30,000 tokens, 4 faults | 30,058 spent. |
| `bench` with 1% of streams cut and 1% of calls failed | 38 runs, none wrong. 17 of 2,863 needed calls waited behind a guess, for 0.8 s at most, on a crowded machine. |
| 20 runs, four at a time on three runners, at a site that gave 41 busy pages | None reached a script. Two runs parked, each at a 500 beside guesses. |
| 4 slots, not cancellable, runners and relays killed together | **The server had 8 calls.** |

In the last, the gateway took a dead or restarted relay's "I have no such try" for the end of the call. Now a relay frees such a slot only if it has read the whole answer, or never sent
the request. Otherwise the slot rests as that of a dead runner's own call does, and the same load stays at 4.

Eight tests on the virtual clock failed when `SESSIONS_AT_RUNNERS` put them across a wire. All were the fixture's faults. It carried no lessons, left out charges by name,
switched providers only at the gateway, and read figures that were still on their way.
