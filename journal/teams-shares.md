# Teams' shares and budgets

A priority was a right to the whole cluster, a team could take more by having more submitters, and nothing bounded what it spent. Real-time figures
are from `benchmarks/teams.py`, one run each. Three cores of a busy shared machine held the store, three gateways, six runners, all scripts and the model's server.

## Weights

The team with least for its weight goes next, in the queue and at each gate. Gateways report each team's calls with their beats, split each weight as those calls
are split, and divide a quota by the result. With teams placed unevenly on up to four gateways, tests on the virtual clock hold each within 10%, by slots and by tokens.

- Slots are whole, so the order also goes by a 15 s average. At first that was unbounded, and a team that had used idle slots then paid them back: it fell to 1 slot of a due 11. It now settles only the last slot.
- Runs are a poor measure of a team's calls. So a full quota also admits runs of a team whose needed calls are short of its slots. That was not timed apart.

## A place for another team's run

Stopping a script for another team's costs a resume and risks a park, so we did not build it. A tenth of the places stays free instead, which is the price where runners are the bound.
At first a team far below its part could take any free place. Its first batch took them all, and single runs waited in the queue for up to 13 s (p95 4.5 s).
Now a team with n runs going leaves n places, up to a twentieth. The next run, with a fifth fewer places and slots, had 1.05 s (p95 0.11 s).

What is left is the start on a runner, when the cores are full. With full runners, p95 from submit to the first line was 8.5 s, and 2.8 s once single runs avoided a runner that had
just joined. The worst, about 25 s, did not change. Teams also take turns in a runner's line of starts, which was not timed apart.

The benchmark showed that each look at the batches scanned all 100,000 rows for every other batch: 75 ms, and 0.4 of a core. By the index it takes under 1 ms.
A claim of 20 runs takes 12 ms with 104,900 queued in 50 teams.

## Budgets

Counting spending and reporting it each second was the simple design, and was not built: a second's calls pass the budget, and a dead gateway's last second is spent twice.
A write for each call would double the store's commits. So the store grants each gateway a part, which covers its open calls at their largest, and a lost grant counts as spent.
The price is one commit's wait for an idle team's first call, and a lost gateway's grant until the period ends.

A waiting script keeps its memory and its signed requests, which expire. So it goes back to the queue after two minutes, unless its resume is known to risk a park.

## What a second look found

A model that had not written this ran 28 scripts into a spent budget, with real SDKs against a server that kept its own count.

| What happened | The rule now |
|---|---|
| A run stalled at 1,800 of 3,000 tokens, with no reason shown. Guesses that could get no slot had set the rest aside. | Each report takes back unsent guesses that would no longer be allowed. |
| `asyncio.wait_for` and `anyio.fail_after` went off while an `async` tool waited for its slot. | A timer asks the gateway whenever the script has anything open there. |
| Usage showed 3,200 of 8,800 tokens on Anthropic's route. | Cached input counts on every route. |
| A budget of over `2**64` broke `usage` and `team set` for the operator. | An amount over `10**15` is refused. |
| A worker process's calls are not counted. | Open. A worker shows the gateway neither its requests nor their answers. |

Usage matched the server's count through a gateway's kill, a failover and a restore. The killed gateway's grant cost the team 1,590 of 8,000 tokens that it had not spent.

## The published figures

`python benchmarks/teams.py` runs 50 teams on a real cluster, of which one submits a batch of 100,000 at priority 1000, while half of six runners are replaced.
One run each, with everything on three cores of a busy shared AMD EPYC. Starts pass 1 s while those cores are full, as when a new runner takes its first runs.

| | A full quota | Full runners (`--bound runners --latency 6`) |
|---|---|---|
| Four busy teams' slots, from their weights | -7.7% to +8.4% | -1.5% to +5.3% |
| Another team's run in the queue: median, p95, worst | 0.04, 0.09, 0.12 s | 0.04, 0.10, 2.0 s |
| The same, from submit to its first line | 0.44, 5.7, 16 s | 0.24, 3.6, 8.6 s |
| The most over a budget, in calls of up to 500 tokens | 267 tokens | 226 tokens |
| Runs lost or wrong, of those that began | 0 of 819 | 0 of 1,044 |

With 10 teams, 94 of 96 slots were in use until a runner was killed, and 81 to 88 for the next 30 s. A runner's calls die with it, and nobody can see their end, so their slots rest for the longest call.
Having gateways send under a full quota would only move that loss to a gateway's death, so it was not built.

## Late attempts

One traced run of `benchmarks/teams.py --seconds 100` at `86da5a3` had 20 of 107 runs queue for over 1 s, and the large batch 183% over its weight.
In the sampled waits the runners were full, with 191 of 192 places taken for 96 slots. It was not mended.

[A patch](budget-tryout.patch) ends a run that waits for its budget only after a trial replay on another runner. It kept both scripts that could not be replayed.
With a single runner it never frees a place, so it was left out.
