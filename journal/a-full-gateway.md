# A full gateway

## The problem

Sixteen gateways have to carry 160,000 scripts an hour, so a script may cost one about 0.2 s. At a light load it cost 0.6 s, and no full gateway had been profiled.
One process played all sessions in [the replay](gateway-replay.md), at 1.7 s a script, so it stopped near 1,000 scripts an hour.

## Filling one

| Option | Verdict |
|---|---|
| Several playing processes | 10,000 an hour need five cores for sessions alone, and more for the simulator and the relay. |
| Record what sessions say on their lines, and play that | Each change to a session would need a new recording of seven minutes. |
| **Each played run has echoes, which repeat its messages a few seconds later** | Chosen. An echo has its own client, run, slots and rows, and waits for its own grants and commits. The players then cost 0.2 s a script. |

Echoes send no request, so a relay's cost is that of the played runs alone. Two things misled at first:

- Windows of 35 or 45 s, soon after the start, had too many starts and up to 160 tries for each 100 calls. They gave 0.27 to 0.33 s. A window now covers the recording once, and has 127 tries.
- py-spy counts a thread that waits for a core as running, and a thread is mostly put off just after a write. It gave 20% to three writes to sockets, where a timer on CPU time gave 8%.
  `perf` found 67% of the time in the interpreter, 13% in the kernel and 8% in TLS and ciphers.

## Measured

These are single runs on five cores of a machine whose load was 140 to 250, so CPU times vary by about 15%. All have 1,000 links and 24 gateways' rows, unless they say otherwise.

| `benchmarks/gateway_cpu.py` | Scripts an hour | Cores | Gateway, s | Primary, s | Transactions | Log, KB | Added to a needed call, ms: median, p99 |
|---|---|---|---|---|---|---|---|
| Before, and at the same time as the next | 9,530 | 0.54 | 0.202 | 0.072 | 42 | 472 | 218, 1,582 |
| After, with the store's changes of the same day | 9,850 | 0.50 | 0.183 | 0.061 | 32 | 439 | 183, 1,036 |
| After, alone, with the defaults | 10,010 | 0.61 | 0.218 | 0.068 | 36 | 440 | 50, 431 |
| Nearly full: `--live 20 --echoes 32 --warm-up 36` | 18,140 | 0.88 | 0.174 | 0.044 | 19 | 436 | 108, 638 |
| `--printed`, no echoes, 100 links | 1,060 | 0.15 | 0.509 | 0.303 | 148 | 490 | 23, 388 |
| `--cancellable`, likewise | 1,060 | 0.15 | 0.509 | 0.302 | 148 | 490 | 19, 277 |

**Most of the fall from 0.6 s is load, and not a change.** A busy gateway shares its fixed costs and its commits.
The added times include the waits of the players and the store for those five cores. So 30 ms is not shown at 10,000 an hour.

A script costs a relay 0.2 s with gathered streams, 0.47 s with printed ones and 0.61 s under a cancellable quota, at about 1,000 an hour.

## The roofline

| For one script | Messages |
|---|---|
| From its runner | 1,320: `Beat` 326, `Save` 261, `Doing` 158, `Ask` 127, `End` 127, `Reached` 100, `Counts` 83, `Signs` 76, `Reply` 33, other 29 |
| To its runner | 557: `Stored` 216, `Alive` 177, `Grant` 124, `Question` 33, other 7 |

With its client's, these make about 1,500 reads and writes. One costs about 40 µs, going by what idle links take. So this protocol has a floor of 0.06 s, and a gateway is at three times that.
The profile is flat. Handling messages has 30%, of which the accounts of a try have half. The quota's steps have 9%, saving 16%, reading and writing links 12%, and clients 8%.

## What real machines added

24 gateways took 0.5 s a script at 160,000 an hour. Their profiles had terms that the replay lacks: scrapes of the metrics, signals about many hosts, and 48 relays' beats.
Each scrape parsed a `cluster.toml` of 1,000 runners, and asked all gateways, on new connections, for lists of runners that it did not use.

## What each change gains

The shares are of a gateway's profile. The first three were measured in the replay, where the first four together gained 5.5%, in two runs side by side.
The shares on real machines are what those terms took before. They have not been measured since.

| Change | Before | After |
|---|---|---|
| The standby's search ends early in a cluster of one zone or machine | 2.6% | Under 0.3% |
| The ledger looks only at the places that have got busier | 3.1% | 1.2% |
| A message's plain fields are checked, and its record made, with no Python call | 7.5% | 6.2% |
| A waiting client gets a pulse every 2 s, not every second | 109 writes a script | Half, by calculation |
| A scrape parses `cluster.toml` only if that has changed | 2.9% on real machines, 7% at 40,000 an hour | |
| It asks for no lists of runners | 4.1% on real machines | |
| It keeps its connections for 75 s | Part of the 5.7% in handshakes | |
| Sums over other gateways' signals are made once, and only when wanted | 476 µs for a beat with 25 hosts | 243 µs |
| The keys of guesses in flight are counted as they come | 215 µs for that beat | 177 µs |
| A beat steps no gate that has neither guesses nor waiting calls | Part of 5% at 40,000 an hour | |
| A relay's beat makes no new roll unless its state has changed | 0.9% on real machines | |
| In a nearly full fleet, 64 runners are tried before all | 4.5% with 5,000 runners | |

## Not done

| Idea | Why not |
|---|---|
| Collect young garbage every 0.5 s, not 0.1 s | It took 1.6% in place of 2.3%, with the same total, and pauses would be longer. |
| No `Stored` for rows that nobody waits for | About 100 writes, or 2%. A runner tells a stalled store by those answers. |
| Settle bills every 6 s, not 2 s | About 2%. More usage would be lost when a runner and its gateway go together, as with a zone. |
| Hold the timeline for longer | About 1%, and more would be lost with a runner. |
| Fewer beats on links that have runs | They are the largest count, but they time the loss of a runner. |
| Sleep between turns of the loop, so that more is handled in each | A full gateway does that by itself, so it would add delay and no capacity. |
| Set a relay's low-water marks with no new socket object | At most 8% of a relay with printed streams, and it needs a second owner of the descriptor. |

A session's profile is flat too: 15% for TLS, 10% for reading events and 6% for weighing prompts. With gathered streams, the players take 1.7 s a script, against 1.0 s when a relay
reads the streams. Most of that difference is likely the wake-up for each event. A relay avoids it by [reading many streams less often](stream-cost.md), which sees their ends 2% late. Runners do not.

## The next limit

`--runners 5000 --gateways 100` is one gateway's part of 1,000,000 scripts an hour. At 8,100 an hour it took 0.63 of a core, with one of the short windows above.
With no runs it took 0.12 of a core, against 0.08 with 1,000 runners. The watch over runners had 8%, and the beat of peers 3%. So a gateway's CPU is not the limit.

The store is. It has connections for 44 gateways, which carry about 640,000 an hour at 0.7 of a core, going by the replay, and about a third of that by the real machines' 0.5 s.
All gateways together make 1,500 commits a second, so 100 would each wait 67 ms between two, which alone is over the 30 ms. The log would be 120 MB a second.
Cells, each with its own store, would lift all three.
