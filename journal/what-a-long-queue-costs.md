# What a long queue costs the primary

In a burst of twice the target's rate on real machines, 7,000 runs were queued and followed. The primary's machine was 96% busy, and its log rose from 20 to between 46 and 73 MB a second.

## Each statement by itself
One store had 4,800 running and 7,000 queued runs in six lines. Each statement ran 40 times after warming up, and this is the CPU of the server's process, in two runs on a busy machine.

| Statement | ms | How often, for 24 gateways, by the source | Cores |
|---|---|---|---|
| A look at the queue. Half counts running runs. A line's count stops at 2,000 more than those. | 8.5, 4.8 | Once a claim, and up to 240 a second while quotas hold the queue back | Up to 1.2 to 2 |
| A glance at 300 followed runs | 1.2, 0.8 | 120 a second | 0.1 |
| A sweep, and the list of a gateway's runs | 10.5, 10.8 | 5 a second | 0.05 |
| A run, or its output | 0.2 to 0.4 | A few times for each run, and again when a client reconnects | |

On the real primary, samples of the burst that were on a CPU were in saves, reads of a run, looks at the queue and glances, as 11.5 to 3.8 to 2.1 to 1.7. So the queue was not the main cost.

## What changed
A followed run was read again, with a barrier, when it was first glanced at and when it was claimed, though it had printed nothing. Now a follower is read for only if the glance shows
a piece that it lacks. That saves up to two reads for each queued run, and all shared reads for a client that awaits only the end. It is a small gain.

## What was left
- **The primary changed during the burst, with no fault staged.** Its node went to an election four times in 50 s, and then a replica that saw no primary took over. Until just before,
  it had also been sending about 6 GB to the replica that had come back. The 65 and 73 MB a second came around that promotion, when checkpoints were 19 and 3 s apart,
  so they were probably whole pages. The log itself was not kept, and the earlier rise to 46 MB is not explained.
- A constant in place of the look's parameter gained nothing: 5.3 ms against 4.8 and 5.5.
- Looking less often on many gateways would cut the largest line above, but it would also delay taking over a lost gateway's runs. Not tried.
- The whole burst was not reproduced on one machine, so the slow and postponed saves have not been measured again.
