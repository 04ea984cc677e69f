# Who gets the quota

Figures are from `benchmarks/quota_pressure.py` (its method is in docs/quota.md), on one 32-core machine at load
averages of 30 to 55. Worst-chain figures are noisy at that load; counts of waits and refusals are the firmer evidence.

## Slots: first come, priority, or seats

Guesses want 2.8 times the quota of 200. All three policies are in the benchmark. Two runs each.

| Policy | Hang-up | Median | Scripts/s (in order: 14.6) | Needed calls that waited |
|---|---|---|---|---|
| First come, first served | honoured | 0.14x, 0.14x | 6.3, 6.2 | 88%, up to 40 s |
| | ignored | 0.14x, 0.14x | 6.1, 6.1 | 88%, up to 41 s |
| Needed first, no seats | honoured | 1.87x, 1.88x | 15.1, 15.1 | 41%, up to 0.10 s |
| | ignored | 1.88x, 1.73x | 15.1, 15.0 | 43-45%, up to 0.39 s |
| Needed first, a seat for each script | honoured | 1.90x, 1.74x | 15.2, 15.0 | none |
| | ignored | 1.89x, 1.85x | 15.2, 15.1 | none |

Seats cost nothing that shows, and they alone keep the promise. One might expect pre-emption to make them needless
where the server honours hang-ups. It does not, because of the next point.

## A hang-up races the next request

The close and the next request travel on different connections, so the server can see them in either order. With the
slot reused at once (`--cooling 0`) the server refused 28 and 16 calls in two runs. With a rest of 0.1 s it refused none
in two. The rest is why a pre-empting needed call would wait 0.1 s, and with a seat it need not pre-empt.
Not tried: half-closing and waiting for the server's own close, which would need no constant.

## Rates: the first rule collapsed

A cancel does not refund a request, so room has to be kept by forecast.

1. **Keep what the seated scripts could use back to back, times 1.5.** The seeded schedules showed needed calls waiting
   when runs came after guesses had spent the minute, and again when runs had just left and their calls still counted.
   Fixes: a new run waits for room, and the forecast uses the last minute's most seats. All schedules passed (317e0dc).
2. **The benchmark then gave 0.32x** at 80% load, with 10% of needed calls waiting up to 27 s. The schedules had at most
   six scripts and missed the feedback: lookahead shortens scripts, so seats are few, so the forecast is low. Guesses spend
   the minute, lookahead stops, seats grow to their sequential number, and new runs are held for room.
3. **While runs keep arriving, forecast by the rate at which scripts reach calls,** prefetched or not. That rate does not
   depend on how well lookahead is doing. Guesses are also spread over the minute (4504a22).

| Requests a minute, 80% needed | Median | Worst chain | Needed calls that waited |
|---|---|---|---|
| First come, first served | 0.05x | 0.02x | 75%, up to 135 s |
| Forecast by seats | 0.32x | 0.16x | 10.5%, up to 27 s |
| Forecast by demand | 1.01x | 0.97x | none |

The price is no speedup when a rate is 80% needed (1.70x at 30%). A certain call moved earlier costs no extra request, so
there is more to gain here, but not without trusting the odds. A lone script keeps the rule by seats: it reaches a hundred
prefetched calls in a moment, and that is no sign of demand to come.

## Hosts with no declared quota

A server works on two requests at a time, 0.15 s each, and the client's timeout is 1 s. A fixed small limit would cripple
healthy hosts, and latency is no signal where healthy calls take 2 to 30 s. So a host is trusted until it fails.
A session driven directly, with every guess right; two runs:

| Calls | In order | All at once, no limit or repeated resend | Limit after strain, and resend |
|---|---|---|---|
| 30 | 4.9, 4.8 s | 5.2, 4.0 s; 2 and 1 errors reached the script | 4.2, 3.9 s; none |
| 150 | 23.9, 23.6 s | 70.6, 61.2 s; 39 and 10 errors | 22.3, 22.0 s; none |

A guess that times out is drained, not hung up on: the server works on it anyway, and its end is the only way to know that
the queue is gone. Two mistakes on the way: a needed call waited for ever behind a guess that was an endless stream, and
one call failing twice was taken for strain, which at a 5% failure rate is one call in 400.

### A host that queues and never fails

With a generous timeout that server shows no strain at all. One slow call is no evidence, but a queue lets no call
overtake, so we look for a row of slow calls with many ahead of them and no quick one. In seeded bursts of 40 calls of 2
to 30 s, a healthy server was taken for a queue in 18 of 1,000, because quick answers come first and the row forms after
them. Remembering how many the quick ones overtook brought that to 3 of 10,000. Queues 1, 2, 4 and 8 wide were then seen in
100%, 100%, 95% and 63% of bursts. A queue that holds only right guesses is left alone: it harms nobody, and a wrong
limit would.

The gain is small for one script. With ten wrong guesses beside each needed call, on the server above:

| Needed calls | In order | Without the rule | With it |
|---|---|---|---|
| 30 (three runs each) | 4.7 s | 8.0 s | 7.4 s |
| 150 (two runs each) | 23.5 s | 26.8, 26.9 s | 26.2 s |

We expected more. The waste limit already stops such a script after a few rounds, and the three slow calls that are the
evidence are most of the loss. The rule stays because it belongs to the host, while each new run has a fresh allowance of
waste; that case was not timed. Only a slow start for every host would avoid the first slow calls, at the cost of the
first fan-out.

## Waste

A limit that counts every unclaimed guess is truly hard, but makes every run start slowly, and most of the gain is in the
first fan-out. So the default counts only guesses that were dropped or passed by, and the hard form is what `--max-waste`
gives. The default's constants were reasoned, not tuned.

The screening workload reaches the default limit on its searches, which have no quota. Giving such calls four times the
allowance gained nothing (5.6, 7.4 and 5.9x on three seeds before; 3.9, 6.9 and 5.9x after, at load average 50), so it was not kept.
