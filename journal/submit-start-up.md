# The start-up of `submit`

`lookahead submit --wait` is timed from outside, and the benchmark's runs last as little as 3 s. The first version took
300 ms for a script of one line, and `python -X importtime` put most of that in imports.

Medians of 25 interleaved runs of that script, on a 32-core machine at a load of about 35:

| | Wall | CPU |
|---|---|---|
| `python -c pass` | 31 ms | 29 ms |
| click and `http.client` | 302 ms | 234 ms |
| click, and HTTP/1.0 written on a socket | 246 ms | 182 ms |
| No click for a well-formed command line (chosen) | 161 ms | 101 ms |

`http.client` brings in `email`, `urllib.parse` and `ssl`. The client speaks only to our own gateways, and an HTTP/1.0
reply has no chunks, so the replacement is fifteen lines. Click still gives the help and the errors.

I had expected the cluster's part to be the larger. It is not: through `Client`, `submit` returned in 5 ms, and a warm
script was running after 36 ms (medians of 20).

At first each request went to a random gateway, so a run was often followed at one that had to poll the store for it.
Ordering gateways by a hash of the run's id took the time from the script's last line to the result from 50 to 42 ms,
and its worst of 20 from 85 to 54 ms, with two gateways.

## Telling a waiting gateway from a lost one

A request may rightly wait 20 s for the store, so no one timeout suits both that and a frozen gateway. Every reply is
therefore a stream with a pulse each second, and 5 s of silence sends the client elsewhere. The first version pulsed
whatever happened, and hung up after 30 s with nothing to say, which would have moved every quiet run's follower away
from its gateway. Now a gateway pulses only while it can reach the store.

## Standard input

Reading a pipe to its end would hang under any parent that leaves it open, and would eat the input of a shell's
`while read` loop. Waiting a moment for data would lose that of a slow producer. So it is shipped when the script's
source mentions it, and `--stdin` covers a library that reads it unseen.
