# False waits, and three costs with nothing to gain

Figures are from single runs on four cores of a busy, shared machine.

## Waits that the script never made

A thread that spends 20 ms between calls may be waiting for a job, and one that is blocked for 50 ms has waited. Scripts that never wait met both.
We logged every gap of a loop that computes for 3 ms between GETs and writes a file in every tenth round, beside a busy disk. Old and new ran side by side.

| Gaps of 12 ms or more, in 3,600 | Old | New |
|---|---|---|
| First try: take off the larger of the time in the queue for a core, and the time that the trail's writes took | 7 | 8 |
| Chosen: read the scheduler's counts around each save, and take off both | 14, of which 7 were over 20 ms | 0 |

Every one of those gaps followed the file's write: the runtime syncs its trail before a change, and counted that as the script's wait. On a cluster the same
place waits for the store, which would explain false waits that come in several scripts at once. That was not measured.

A test of reads after a write still failed once under load, with all six early reads under keys that the script did not use. Its log had one long gap after the
snapshot: 7 ms of CPU, in which the runtime imported its dialects for the first request. Stretching that to 30 ms gave the failure each time. The watch now stops while a request is judged.

Three more causes were found by reading, and none showed in that log:

- The clock was read before the scheduler's counts. If the thread lost its core in between, that time counted as the script's.
- Time that a virtual machine's host took counted as work, though no longer as a wait.
- In a pass, any earlier block made a slow library call count as a wait, and not only a block in that call.

Real work of 20 ms still counts, and so does a collection or an import of that length. So does a stall of the script's own write.

## Costs

| Script | Python | Before | After | Cause |
|---|---|---|---|---|
| Reads 14,000 installed files | 2.7 s; then 2.2 s | 4.5 s | 2.7 s | We had blamed the reads, which were never recorded. `Path.resolve` looks at each folder above `site-packages`, and that was. |
| Eight documents of 15 MB | 22.3 s; then 19.7 s | 24.1 s | 20.5 s | Ten searches of each body, which were there to spare a walk through its fields. |

Start-up and the stand-ins' wrappers remain, so the first is still over 5% slower. The second overlaps almost nothing, as each request takes most of a second to build.

`truststore` is the default TLS context of some versions of httpx2, and such requests went in order. On Linux it only loads roots into a plain context
inside its own. The runtime now runs that step on an object that takes notes. A subclass, a patch or `inject_into_ssl` still keeps requests in the script.

## Inspect, and long prompts

Forty samples in Inspect took 138,000 page faults, for 62,000 under Python. Of those, 35,000 came from one import. CPython maps a chunk for frames whenever a call crosses the end of the last,
and the runtime's own frames had moved that end into a hot loop. The script's first frame now claims a chunk of 512 KB, as a pass's does. That leaves 83,000 faults, and saves about 0.4 s of CPU.

Inspect is **still not within 5%**. In four alternating runs on busy cores it took 9.3 to 10.4 s under Python, 10.8 to 14.7 s before and 10.5 to 15.7 s after. `--sequential` takes as much CPU as a run with a shadow,
so the cost is the record's. In a profile of 4.5 s, 1.4 s were under the runtime's frames, with the real work of the calls that they wrap. The largest parts were the SQLite stand-ins at about 0.3 s,
and the audit hook at 0.15 s. Nothing else reached 0.1 s, and 5% is 0.5 s.

Eight prompts of 630 KB after 40 new files cost the script 0.2 s more CPU than under Python, of 9 s: half at its start, and about 8 ms for each call. Wall times were 3% to 6% longer in the median, on busy cores.
