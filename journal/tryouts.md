# A move that nothing forces must not park a run

**Problem.** A script leaves a slow or stopping runner by a resume. One that printed its process id, used a raw socket or had a
temporary table then parked, where it used to finish. Its trail cannot show all of that: only a replay can.

All figures are from one run each, on four cores of a shared machine whose load average was 40 to 110.

| Option | Verdict |
|---|---|
| More signs in the trail | Not enough. It is kept for what a replay finds out late: a connection of the script's own. |
| Move no script | Right, but a slow runner keeps its runs, and a spot machine's loss parks those that are in a side effect. |
| Start the next attempt, and go back to the old script if that parks | Not built. It saves a start, but on one machine both need the same folder. |
| **A tryout that is thrown away, and then the move** | Taken. The gateway holds the live script's messages meanwhile, as a slow network would. |

To test it, every runner was patched to ask all the time that its scripts leave, under `benchmarks/resume/check.py` with no kills.
The first form parked 1 of 38 scripts, on a temporary table that was missed only at its next use. That form moved a script in the middle of a call.
But a resume makes its last checks at its first new step, and the tryout never got there. So a script now moves just before a new request or
command, and the tryout has to come to one. Batches 1 and 3 then had 77 right and none parked, with 52 moves and 5 tryouts that failed.

The price is a second start, which no call overlaps. A slow runner with 26 of 60 chains cost them 5.9 s at the median and 8.9 s at most, and all were at
full speed after 11.7 s. Without tryouts, one with 14 had cost 1.6 and 2.5 s. A script in a long call or sleep moves only after it.
Four of those 26 moved twice, since the old runner's wish outlived the move. That is mended, and was not timed again.
A script whose team has spent its budget is still ended with no tryout, and one that had sent its process id then parked.
A tryout does not fit there as it is: the script waits inside a recorded call, and there may be no free place for one.

A model that tested moves had a script send a POST on a thread or task, watch the clock for 3 s, and then send it again. The move used up that
deadline, so the server got it twice. Where the tryout failed, the run parked. So no move begins at a side effect of a thread or task.
A script that makes no other calls stays where it is.

## Found by the same tests

| Fault | Before | Change | After |
|---|---|---|---|
| Every node runs for a fifth of the time | Each gateway handed all its runs to the others, and 3 of 12 scripts restarted | A node reports its first slow period, and acts after its third | None of 60 moved |
| The primary is cut off for 1.3 s | A failover, and runs lost up to 2.2 s | Six knocks in place of four, so a real loss costs 0.5 s more | No failover; 1.5 s |
| Only the primary's gate port is cut off | It seemed to cost 2 to 14 s | The benchmark had timed the replacement, during which commits go on. It now gives the longest gap | 0.3 to 0.5 s |
| A firewall drops a runner's packets to the server | By reading, the script's whole connect timeout, or the kernel's two minutes | A runner tries for 2.5 s | The gateway sends it |
| A runner is lost | By reading, every gateway chose the same emptiest runners | Each resume counts against its runner for a moment | 18 restarted runs; the delayed ones lost 4.4 s, and at most 7.1 |

A lost runner still misses the aim of 4 s. The verdict takes 2.1 s and the lease 0.5 s more, and then the call that died with it is made again.
Its old slot stays taken, since the server may still be working on it.
