# The target load on many machines

`benchmarks/fleet.py` and the speed work that this load ran with are not in the product, but in [set-aside.patch](set-aside.patch).

## The questions, written before any machine was started

Nothing since 0.2.0 has run on more than one machine. Since then, runners send calls, nodes have zones, and the store seals runs.

1. Does one cluster carry 160,000 realistic scripts an hour on 1,000 runners and 20,000 slots, over three zones 2 ms apart, with each replica on its own disk?
   The aims are a median speedup of 6.5x and a worst 1% of 0.95x, with needed calls filling 80% of the quota, on at most 24 gateway cores.
2. What do runs lose when a zone goes at that peak, with the primary in it? The aim is 10 s at most, with no needed call held back.
3. What do they lose when 2,000 real scripts die at once?

One machine of 32 cores cannot answer them: with no local work at all, the runners alone need about 230 cores.

## The rehearsal, and the size that it gave

`benchmarks/fleet.py` laid out three zones on loopback addresses of one shared machine, with TLS, at `061a9af`. Each row is one load, with `--work 0`. All runs were right.

| Load | What it showed |
|---|---|
| 3,600 an hour at `--scale 0.3`, 3 gateways, 12 runners | A script takes 5.1 s of runners' CPU, 0.87 s of gateways', 1.0 s of the stores' and 0.65 s of the simulator's. The median was 4.4x, under 135 slots. |
| 6,700 an hour, with the primary's zone killed, which left one gateway | That gateway took 0.73 of a core, or 0.39 s a script. The longest stall was 3.2 s. The median was 4.0x, and 2.2x for runs that arrived around the fault. |
| 36 gateways and 150 runners | Idle, a gateway takes 0.05 of a core, and a runner 0.009. |

So 44.4 scripts a second need 227 cores of runners, 17 of gateways and 29 of simulators. Two zones must carry all of it, with a quarter of the runners' cores free and
some lost to the machines' network tunnels. 36 gateways leave 24 when a zone has gone, which tests that aim directly.

## The load

It ran once, at `593949f`, on 84 virtual machines of 8 cores: 3 for the store, 9 for 36 gateways, 60 for 1,000 runners, 8 for 56 simulators, and 4 generators.
The quota was not cancellable, and there was no archive or bucket. Traffic passed through tunnels that use the machines' cores, whose speeds vary.

    lookahead sim --processes 7 --output seeded --hang-up never --tls --tokens-per-second 60
    lookahead bench --work 0 --baseline estimate --rate 40000 --warm-up 240 --seconds 240 --cool-down 330 --time-limit 1000 --seed N    # 0 to 3

36,191 runs were due over 810 s. The primary's zone was cut off and lost power at 451 s, and was started again at 563 s. At 731 s, 45% of the runners lost power, for 30 s.
These are sums of the metrics of the gateways that answered.

| Seconds | Gateways ready | Model calls in flight | Guesses waiting | Running; queued |
|---|---|---|---|---|
| 85 | 36 | 16,252 | 294 | 3,200; 234 |
| 250 | 36 | 15,903 | 44,496 | 5,835; 251 |
| 430 | 36 | 12,688 | 91,712 | 9,465; 182 |
| 475 | 24 | 7,310 | 44,012 | 9,439; 1,516 |
| 565 | 13 | 7,459 | 88,822 | 13,825; 1,120 |
| 625 | 4 | 392 | 82,457 | 14,435; 1,374 |
| 775 | 4 | 107 | 47,473 | 15,347; 5,863 |
| 1,225 | 0 | 24 | 35,944 | 24,800; 167 |
| 1,525 | 0 | 0 | 14,192 | Not reported |

## The answers

1. **No.** From 130 s to 430 s, 8,049 runs finished, or 97,000 an hour. The sampled gateways used 0.81 to 0.96 of a core each from the first minute, which is about 1.2 s for a finished script.
   Runners' machines were half idle, and the primary's used 4 to 6 cores. Half of the saves took over 0.25 s, and 1% over 5 s. 633 needed calls waited behind guesses before the fault.
2. **The loss had no bound.** A new primary led within about 3 s, and runs moved and restarted. But the 24 gateways finished fewer than 30,000 runs an hour, and
   almost none once the zone came back. Arrivals ended at 810 s, and nothing had recovered at 1,525 s. The gateways were stopped at about 1,750 s.
3. **Not answered.** The cluster had collapsed before those runners died. The faults followed a fixed plan, and should have waited for a steady load.

## What the evidence suggests

None of this was tested by changing it.

- **Nothing bounds the live runs.** Full gateways took nearly every arrival: 182 were queued while 9,465 ran, and later 24,800 ran. Overload should have stayed in the queue.
- **Slowness is taken for death, which makes more work.** The ends of 28 gateways' logs have 43,253 silent runners, 14,705 that came back, and 1,226 silent gateways.
  The new primary logged 28,525 lock timeouts, and the last were all in `depose`.
- **The rehearsal measured other code.** After it, [first streams went back to gateways](who-sends-calls.md), whose cost was not measured again. It also had 12 runners, not 1,000, and no delay.
  A loop of plain Python took about as long on a gateway's machine as on the rehearsal's. A gateway's profile after the fault was flat: TLS handshakes 9%, its own requests 9%, collections 7%, runners' messages 8%.
- The disks did not fill, and the two gateways' machines that were looked at had memory to spare. The log reached 11 GB of a 24 GB disk. The returning replica
  asked for log that had been removed, and was a standby again after 6.5 minutes.

First bound each gateway's live runs by how late its loop is, and keep a late gateway from judging others silent. Then rehearse overload on one machine, with the gateways pinned to too few cores.

## That rehearsal

After [the rule on locks](locks-and-commits.md), nine gateways shared one full core, and sent all streams for six runners and about 240 live runs. The primary's zone was killed, and came back 50 s later.
Runs went on finishing, at 0.2 to 2.3 a second, and only the dead gateways were deposed. So the collapse did not repeat, and nothing was changed.
That does not show it mended: the runners' capacity bounded the live runs here, at a hundredth of the number above.

# With sessions at runners

## The questions, written before any machine was started

One machine cannot fill the new data path, since its stand-in runners run out of cores first.

1. At Larkspur's load, with local work and a full quota, where does a script's wait go now, and how near is the median to 6.5x?
2. At 160,000 an hour on 24 gateways, which part fills first: gateways, relays or the primary? What does a script cost each of them when it is full?
3. Does more than it can carry only queue? What does a lost zone cost, and what do 2,000 lost scripts?

# The final proof

## The questions, written before any machine was started

1. What adds 0.08 to 0.12 s to a call on a busy fleet, where an idle cluster adds 0.02 s? It needs real networks and runners' machines with Larkspur's load each, so a quarter of the fleet answers it.
2. At the round's last source commit and Larkspur's load: what do the slowest 1% get, once every chain is left to end, and how many slots are idle while guesses wait?
3. At the same commit and the target's load: what do twice the rate, a lost zone and 2,000 lost scripts cost, each from a steady load?
