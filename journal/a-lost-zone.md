# What a lost zone and 2,000 lost scripts cost

The aims are that 99% of a lost zone's runs lose under 10 s and 99% of the others under 2 s, and that orphans' slots are free within 5 s under a cancellable quota.
**All three are missed.** The first and last rest on calls that die with their sender. All figures in real time are single runs on seven cores of a machine with a load average of 60 to 190.

## A lost zone

`zone_loss.py --rate 4` freezes the primary's zone under about 185 runs. Each cell has the seconds lost at the median, 90% and 99%. With 32 to 69 runs in a cell, the 99% is the worst run.

| The zone had a run's | `6c337e28`, at rate 5 | Relays of the own zone | And the faster failover | And the overlapped fence, and batches |
|---|---|---|---|---|
| Gateway alone | 0.3, 56.6, 66.8 | 0.2, 0.7, 2.8 | 0.3, 1.4, 2.9 | 0.2, 1.0, 2.2 |
| Runner | 8.7, 17.5, 27.6 | 9.1, 15.6, 21.8 | 10.0, 15.3, 22.5 | 9.0, 12.9, **20.6** |
| The same, counted from the loss | | | 5.6, 6.9, 7.4 | 4.0, 5.5, 5.6 |
| Neither | 0.3, 62.1, 67.6 | 0.3, 1.7, 2.5 | 0.4, 1.7, 3.6 | 0.3, 1.2, **2.6** |

No run parked. The preference for a runner's own zone ended the minute's wait by itself. The machine's noise hides what the failover gained here.

**What stands in the way of 10 s.** Every run was going again within 5.6 s. The other 15 s are the age of the call that died with its runner and was made again.
A connection has one end, and a third of those ends are in the zone. Sending from another zone only moves that loss to the other zones' runs, and sending twice doubles the quota.

| Step | Seconds | What changed |
|---|---|---|
| The standbys find the primary absent | 1.5 to 1.75; now 1.0 to 1.25 | Four knocks, where there were six, if the zone's etcd member has gone too. |
| One of them takes the key | About 0.2 more; now 0.05 to 0.2 | Ticks are 40 ms for a second after a peer has gone. |
| Patroni sees that | 0 to 1.3 more; now none | Every Patroni used the first etcd member, which shared a zone with the first primary, and took 1.3 s to leave it. Each now begins with its own zone's. The primary's node moves etcd's leader to another zone. |
| The vote and the promotion | 0.35 to 0.55 | Nothing |
| **The first commit,** on an idle cluster | **2.3 and 3.5; now 1.7, 1.9 and 2.0** | With only the ticks and Patroni's order, on fuller cores: 2.6 to 2.9 in four tries |
| Gateways find the primary, and depose the lost ones | 0.2 to 0.4 more | Nothing |
| A runner is given up | 1.7 to 2.3, beside the failover | Nothing |
| Its script's fence on shared files runs out | 2.5 from its last answer | It was counted anew after a failed adoption, and stood still during a failover. On the virtual clock, a run that lost its gateway too starts 2.5 s after its claim, where it took 4.55 s. One that lost the primary too starts 0.5 s sooner. |
| A stand-in's replay, and its next slot | 0.1 to 0.3 | Nothing |

**What stands in the way of 2 s.** A result that comes just after the loss waits for the first commit. That takes 1.9 to 2.3 s to reach a gateway, of which 1.1 s is evidence that the primary is gone.

**A wrong guess:** that one verdict on a whole zone would gain seconds. Runners, gateways and the primary are already found absent side by side, and a run that lost both its nodes waits for the fence anyway. It was not built.

### On real machines

At `bed7727a`, under 140,000 runs an hour, saves took 2.5 to 3.5 s for a minute. The new primary used 4.4 cores for a third of the work.
Each of 16 gateways deposed the eight lost ones in turn, with a sweep for each, which took 15 s. So no lost share was freed before 17 s. Then each freed each share by a statement of its own, and beat at once, which began the next round.

A gateway now deposes all in one statement with one sweep, frees all shares in another, and hurries no beat for that. What this gains has not been measured at that size.
The 3,914 slots that stayed held for 97 s were the rule at work: the lease, and 1.5 times the longest call.
The old primary took three minutes to rewind. It forces a checkpoint on the new one, and reads from it.

### At a full quota

On 93 machines, restarted runs stalled for 16 to 31 s at the median. **We guessed that they waited for slots, and that was wrong** for a quota that guesses fill.
The guesses bear the slots that lost calls hold. A restarted run waits only if the live runs' needed calls outnumber the slots that are left, and there they were under a third of the quota.

| Seconds for a restarted run: median, 99% | The age of its lost call | Until it asks again | For a slot |
|---|---|---|---|
| Virtual clock: 2,400 slots, 89% busy, 617 live runs | 5.6, 27 | 4, as given | 0.0, 0.0 |
| The same at twice the rate, with no permits to bound its 1,483 live runs | 5.4, 28 | 4, as given | 31, 40 |
| `zone_loss.py --gateways 3 --runners 90 --slots 900`: 94% busy, 279 live runs | 4.1, 24 | 3.1, 5.0 until it has a runner | 0.9, 2.4, with the save |
| 21 real machines with real scripts, 80% to 90% busy: 64 restarted runs | | 5.8, 15 | 0, 0 |

What is left is the start and the replay. On the 21 machines those took 2 to 11 s, after 4 s to notice. Seven real scripts that restarted on one machine took about 0.8 s of CPU each.
So 1,900 need about 1,500 s of it, from runners that have just lost a third of their cores and were 64% busy before. That would explain the 93 machines, but it is a calculation.
A gateway now logs each restart's seconds for a runner, for its replay and for its first slot. To start resumed scripts before new ones was not built: in the first ten seconds, new ones are at most a fifth of all starts.

**A lost zone looked like room.** Admission compares the needed calls with the whole quota. Those of lost runners leave that count, as do the calls in flight of a lost gateway, but their slots stay taken.
So a queued batch came in just when there was least room. Admission now leaves those slots out.

| A batch, when a zone is lost | Live runs: before, and the most after | The others' longest wait: median, 99% | The restarted runs' |
|---|---|---|---|
| Virtual clock, 450 slots: before | 518, **951** | 14.5 s, 15.8 s | 42 s, 51 s |
| Now | 518, no rise | 2.2 s, 3.0 s | 33 s, 42 s |
| Stand-in runners, 150 slots, two runs: before | 172, 211 and 219 | 11 and 13 s, 17 and 26 s | 64 s, 66 s |
| Now | 172, 172 and 185 | 9 and 11 s, 13 and 22 s | 63 s, 65 s |

On the virtual clock as many calls ended, within 2%. The runs in real time had a load average near 90, and their waits include the failover, so they show only the live runs for sure. They ended 13.5 and 15.6 calls a second before, and 12.4 and 13.4 now.
A restarted run of a batch still waits until its lost call must have ended. A program with less than its fair part still gets in, so a mix of five programs gained nothing.

## A primary that is only late

At `42fd80e6` on real machines, a burst kept the primary's machine 96% busy. Every ten seconds or so its node's query for the server's position took over 1.9 s.
The node then said that it had no primary, and the seventh or so time a standby took over. The rewind and the catching up took minutes. The fault is older than the faster failover.

A standby now makes no claim while it or the other standby is still sent the log: within the last 2.5 s, or 1 s if the primary was found absent. One at the gate keeps its stream meanwhile.
To report the last known position instead would be unsafe, since a replica discards its disk by the primary's position. The change has not been run on real machines.

A model that tested the change stopped processes of a real store on one machine, and counted failovers.

| What stood still | `bed7727a` | With four knocks, and 40 ms ticks at any silence | Now |
|---|---|---|---|
| The node's queries for 6 s, while the primary commits | 2 of 4 | 9 of 20 † | 0 of 20 |
| The primary, for 1.3 s | 0 of 6 | 6 of 6 | 0 of 15 |
| The primary and its zone's etcd member, for 1.3 s | | | 8 of 10, as is meant |
| Both standbys, for 3 s | 2 of 26 | 0 of 26 | 0 of 30 |
| Every node, for 3 s | 0 of 10 | 0 of 10 | 0 of 10 |
| One etcd member for 6 s, or all for 8 s | 0 of 5 | 0 of 5 | |

† With the other changes of this section, which do not bear on it.

- The primary alone gets six knocks again. An etcd member on the primary's own machine is no evidence of a lost zone, so such a cluster takes 0.5 s longer to fail over.
- A node whose own timer was late asks again before it counts a peer as gone. Ticks are not hurried for mere silence.

## A silent relay

A stream that has begun waits 60 s for a silent relay. **We tried** to restart a script that had only gathered it as soon as the relay was found absent, after 3 to 4.5 s: see `05499ee6`.
A script that had printed its process id then parked when its relay was paused for 8 s, which it had survived before. So that was taken back.

A trial replay cannot make it safe. It would have to stop at the open call, and a resume makes its last checks only at the first new one.
A lost zone gains little from it, since runners prefer their own zone's relays.

## Orphans

`orphans.py 500 250 1250` is a quarter of the full size, for which the stand-ins lack the cores here. It freezes the runners of 500 scripts, with about 950 calls in flight. The model never had more than 1,229.

| Quota, and who sends | Slot-seconds that orphans really took; idle besides | Over a tenth idle until | Others' worst delay | The lost runs' delay: median, 99% |
|---|---|---|---|---|
| Not cancellable | 4,231; **35,370** | 47 s | 0.6 s | 38 s, 46 s |
| The same, with `sends_calls = false` † | 4,366; 3,453 | 8 s | **4.1 s** | 10 s, 27 s |
| Cancellable | 2,678; **14,578** | **41 s** | 0.6 s | 9 s, 25 s |
| The same, with `sends_calls = false` | 2,835; 2,037 | 7 s | 1.9 s | 9 s, 24 s |

† Tests ran on the same cores. So they did in a first run of the third row, in which the stand-ins were 1.8 s late and the others' worst delay was 6.4 s.

Survivors keep their seats. Under a cancellable quota, the orphaned guesses were hung up on within 3 s. The 370 slots that stayed idle were of needed calls that the frozen runners had sent themselves.
Nobody can hang up on those or see them end, so each keeps its slot for 1.5 times the longest call, here 45 s. Under the other quota that goes for all: 9.4 times what they took.

| Option | Why it was not chosen |
|---|---|
| Relays send every call | It comes within 1.8 times the real time, as above. But relays then bear all sending, a lost relay cuts every call of its runners, and a lost zone takes its relays too. |
| Only while the quota is full | That is the same cost, just at the peak. |
| Free slots as the usual lengths of calls predict | The quota would be passed whenever the lost calls are long ones. |

### Resumes that took 52 to 70 s

They were seen in a campaign of pauses and kills, under a small quota that was not cancellable, and no log was kept. One cause fits, and was shown on the virtual clock.
A call that ended behind a paused relay or gateway counted with the whole pause. One of 45 s made each lost call keep its slot for 68 s, for the next hour, and its resumed run waited for that.
Such a call now teaches nothing, and the slot is free after 30 s. The campaign was not run again.
