# Sharing a quota between gateways

Asking the store for each slot would put a commit before every call, and stop all calls during a failover. So each
gateway leases a share.

## Fixed shares against shares by demand

The starting simulation found that fixed shares cost little (5.55x against 5.62x), but that was for 500 slots shared by
many scripts. A small cluster is the opposite case. Three gateway processes, a quota of 30, one script with 100 certain
calls of 1 s, one run each:

| | Most calls at once | Time |
|---|---|---|
| Equal shares (`divide` replaced by `total // gateways`) | 10 | 10.2 s |
| By demand | 28 | 4.1 s |

Equal shares also cannot divide a quota of 1. By demand, with two gateways that take turns at one slot, a call took a
median of 54 ms longer than the server did (at most 157 ms, of 60), the save included. That was before the numbered line below.

Only the sum is enforced, in one statement. The division is policy, which each gateway works out from a view that may be
stale, so a mistake there costs time and never a refusal.

## What nobody wants stays free

Handing out the whole quota would save a beat when demand rises. But taking from the free part is one beat, and taking from
another gateway is three. And whatever a gateway holds when it dies is locked up, whether it used it or not.

## How long a lost gateway's share is locked up

A gateway cannot tell a failover from being cut off, and calls should go on through a failover, so the lease is 30 s.
A silent gateway may therefore start calls for 30 s, and they may last as long again. With a quota of 1 held by the victim,
the next call was answered 1.2 s after SIGKILL (cancellable) and 63 s after SIGSTOP. That is the price of never passing the
quota. Gateways that talked to each other could shorten it, by telling a stall from a partition. We did not build that.

Nothing bounds a call at the server, so "must have ended" rests on a stated number, which grows with the calls seen.

## Wrong guesses

- The first version beat early whenever anything waited. A script with more guesses than slots always has something
  waiting, so that meant up to 125 beats a second for nothing. It now beats early only if that lets some call start sooner.
- We nearly left the news that a wait is over to the next regular beat. The others hold their guesses while any needed call
  waits, so a wait of 10 ms for a first share would have stopped lookahead everywhere for up to a second.
- A rate cannot move like a slot: the server remembers the last minute. A gateway keeps what it has spent.
- A call with more tokens than the limit goes out alone. Applied to a share, that rule let each gateway send one, and pass
  the limit together. Such a call now waits, and the first in line gets a share that fits it.
- The line was ordered by the length of each wait. Every gateway sees its own wait as fresher, and so longer, than the
  others do: two that began together each took itself to be first, and neither call ever went. A test caught it once in
  three runs. A gateway now takes a number, one above any that it has seen, and all agree on the order.

## Checking it

`tests/protocol/test_schedules.py` runs the real state machines against a model of the store, with pauses, partitions,
stalls, kills, late statements and drifting clocks. It catches three planted bugs: no lease, no wait for a lost gateway's
calls, and half that wait. The model is not the real store, so `test_postgres.py` holds the SQL to the same rules.

## When scripts come to outnumber the slots

Under overload, 3 of 20,790 needed calls waited behind a guess. One quota cannot do that, since it seats a run beyond its
slots only when no guess is left. The schedules had never had more scripts than slots. With 60 scripts arriving at 40
slots, and the stricter check that no needed call waits while a guess runs at *any* gateway, 17 of 20 seeds failed. The
gateways' own count sees only their own guesses, so it had hidden most of it. There were two causes:

- A gateway with no guesses seated runs beyond its share while another's guesses held the slots. It now waits while any
  other holds more than its seats. That can cost a new run one beat.
- New runs count as seats in the division, so a gateway's share shrank below its live scripts' seats. To pre-empt a guess
  it had to shrink, and the slot then rested for 0.1 s. Now the share keeps the seats while any guess runs, and a separate
  goal says how many guesses to hang up on. Seats are still given up to needed calls elsewhere, which would otherwise
  wait for the guesses instead.

All 20 pass.

## Calls that outlast the longest

Nothing can tell the others that a lost gateway's call has ended, so every rule is a bet. We narrowed it where there was
knowledge going unused: calls in flight report their age, a gateway counts its own calls (it had counted only the
others'), and one that is merely cut off hangs up before its share is reused. These rules were reasoned about and not built:

| Rule | Why not |
|---|---|
| Wait for the requests' own timeouts | The SDKs' is 600 s. With a quota of 1, a gateway's death would stop all runs for ten minutes. |
| Keep guesses out of the share for that long | At 80% load, one gateway in six is all the room that guesses have. |
| Let the runner keep its call's slot | It knows that the call was sent, but not when it ends. Only the lost connection would tell. |
| Enforce a deadline | A frozen gateway enforces nothing, and a server that ignores hang-ups ignores this one too. |

Unusually long calls are few, by definition, so we keep a few slots for the SDKs' whole 600 s, and free the rest as before.
In the schedules, a gateway dies or vanishes with 1, 2 and 4 calls that last ten times the stated longest, under quotas
of 2, 10 and 200. The peak stays at the quota. The price is 2% of a large quota for ten minutes, or up to half of a tiny one.
What is left is a quota of 1, or many such calls at once.
