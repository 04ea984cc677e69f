# The web page, and cleaning up

Tried as an operator would, the page failed three of five jobs: finding a run, seeing what lookahead gains, and telling
why a run was slow. All times here are from a 32-core machine at a load average of 50 to 75.

## Finding one run in a million

`benchmarks/search.py` makes the runs. The oldest tenth is one script's batch, which is the worst case.

| Option | Result |
|---|---|
| Scan the packed titles for a substring | 640 to 1,640 ms for a word that is not there, and the page asks every 3 s. |
| Trigrams | Not built. They need an extension that an existing server may not have or allow. |
| A GIN index of words on `runs` | Not built. `state` is indexed, so each change of state would add the words again. |
| A table of words, and let PostgreSQL plan the join | 1,380 to 1,880 ms for the old batch. |
| That table: read the next 2,000 runs in order, and ask the index only if they do not fill the page | 15 to 110 ms, and 340 ms for the old batch. But 1,320 ms for a submitter with 5% of the runs, by duration: 2,000 runs just fail to hold a page of those. |
| **The same, and read 20,000 if the first 2,000 show that those would do** | 66 ms for that submitter. The rest is unchanged. |

Words match by their beginnings, not anywhere. The table takes 243 MB beside 882 MB of runs, and about 40 µs a submit.
Pages go by a cursor, since `OFFSET 500000` took 380 ms. The cursor holds the time of the first page, or active runs
would move between pages as their durations grow.

## Why an attempt ended

The gateway that knows is often the one that died, so a trigger notes each change of state in the run's own row. It
costs about 15 µs a change (5,000 updates: 185 to 280 ms against 130 to 210 ms, and once 850 ms), needs no statement
of its own, and goes when the run does. Calls in flight are in no record, so the page asks the run's gateway for them.

A call that got HTTP 500 had the fate `needed`, like any other. A new fate would have changed every sum over used
calls, so a span has an `error` beside its fate.

## The fleet's figures

Summing runs' timelines at each view would read a week of records. Summing each run as it ends would leave out long runs
until then, and guesses that drain afterwards. So each gateway counts spans as it saves them, and stores its totals in
intervals of 10 s, 5 minutes and an hour. It writes totals, not increments, since any statement may run twice. The same
counters are the metrics.

On 23 runs of `lookahead bench`, the page gave 3.566x and 10.7% wasted tokens, and so did the sums over their stored
timelines. That is a ratio of total times, so long chains weigh most: the median run's speedup was 5.8x. With 30 gateways'
rows for every interval, the page took 80 to 310 ms.

The store's list of gateways freezes when the store does, which is why killed gateways showed as live. It also keeps a
dead gateway's last report while its share is held back, which is why that was listed twice and counted as in use. Both
pages now ask each node for itself.

## Refreshing

A `<meta>` refresh loses open tables, and ends for good at the first error page. Replacing `<main>` would lose a text
selection and the scroll position inside the output. A script of 50 lines changes only the nodes that differ. The policy
allows it and one style sheet by origin, and no longer allows inline styles.

## Retention

Cancelled and failed runs expired on a cluster, though `resume` takes them, and so did a local run that Ctrl-C had ended.
Now only finished runs expire. The price is that the others pile up, so the first page and `prune` count them.

A deleted id can be submitted again, and starts at epoch 1. A gateway that was still stopping the old run at epoch 1
could then write into the new one. So a delete waits 2 s from the stop, and passes over runs that some gateway reports
it is finishing, or whose gateway is silent. A tombstone would be airtight, but would forbid the commonest reason to
delete: to submit corrected code under the same id.

Pruning 50 runs a transaction deleted 640 a second. With 200, and an upper bound on the last page's scan, it is 3,000.
Those runs had no records.

## Logs

PostgreSQL, Patroni and etcd all append to their node's log through one inherited descriptor. A pipe to a rotating writer
would lose nothing, but a stalled writer would stall the store. So the keeper copies the file and empties it, as
logrotate's `copytruncate` does.

## Its bounds

So that a page or a scrape stays cheap, search covers the first 200 different words of a run's arguments, by their beginnings. A batch shows its first 500 failures, and the newest 2,000 single runs are grouped.
A timeline draws a sample past 5,000 tries. Metrics sum a team's scripts and models beyond its largest 50. A killed gateway loses its last 4 s or so of figures.
`runner_cores_needed` aims at 70% use, and leaves out runs beyond the quota's slots.
