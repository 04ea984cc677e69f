# What is known of a program

## The problem
Nine scripts took 1.42 times as long in their first run as later. A run may start as wide as the code's earlier runs proved, but that
proof was in one gateway's memory, and the odds of branches were on one runner's disk. With 36 gateways and 300 runners, a program had hundreds of first
runs, and had them again after each restart. In the model of [long-odds.md](long-odds.md), seven programs get 4.9x cold and 7.5x warm.

## The shape
Sessions are to move to runners, so the state is one plain value, `Known`, and a run adds `Lesson`s to it. `merged` is the only rule, wherever it is applied:
in a gateway's memory, on top of what the store has, and in a local run's file.

| Option | Statements for a run | Verdict |
|---|---|---|
| Read with the claim, merge with the run's last save | None more | Not built. Every run of a batch would lock one row, and hold it until a replica answers. |
| A row for each gateway and program, summed on reading | Few | Not built. Rows outlive gateways, and "the last run failed" has no order. |
| Refresh each program when its copy is a minute old | About 1, by calculation | Not built. A gateway sees each of twelve programs every 40 s. |
| **One read and one write for all of a gateway's programs, each minute** | Under 0.2, in the test of a steady load | Chosen |

The write names the revision that it read, so it takes no lock beyond its own statement. A loser merges again two seconds later. A program's first three runs and an unsafe place
are saved at once. A run waits for a read only if its gateway has no recent news of the program, and for 0.25 s at most.

## Costs
- Code that runs only once pays a read, and a share of a write.
- A gateway that is killed loses up to a minute of lessons.
- A line that one gateway finds unsafe stays safe at another for up to a minute. Before, it stayed so until that one saw it too.
- Odds are now kept by program on a cluster, so an edit to any file of the folder forgets them. On a runner's disk they went by source file.

## Chains
An experiment stopped every shadow for good once it had spent 0.4 s and saved nothing. That took a chain's shadow from 2.4 to 0.7 s of CPU, and its memory from 87 to 39 MB.
But a script that plans for a few calls and then fans out through the same helper looks just like that. So the rule now needs the word of three earlier runs of at least 16 calls, and counts passes,
not seconds. Every sixteenth run looks in full.

Its first form was worse than no rule: 17 and 29 snapshots, and 3.2 and 5.2 s of CPU against 2.8 and 3.3 s. A line whose calls ended before any pass stayed new, so each visit took a snapshot.
With one look for each line, two runs of `react_chain` on a cluster took 0.8 and 1.2 s in the shadow, beside two with no history that took 2.7 and 3.0 s.
A run whose shadow was outbid for cores shows nothing, so on crowded runners the proof comes slowly.

## Tried by a model that had not written it
A script made 8 calls in a chain and then 30 in a fan, all through one `ask()` helper, against a mock that took 0.4 s. A shadow that had stopped for good never saw the fan, and such a run counted as one more chain.
So a known chain now looks again each time its age has doubled. It then loses at most about as long as its chain took, and the first run that finds a fan ends the verdict. A shorter fan can still fall between two looks.

| Single runs on a busy machine | No history | A known chain that stops | One that looks again |
|---|---|---|---|
| The chain and fan, in seconds | 8.5, 9.5 | 18.4 | 7.0 |
| The shadow of `react_chain`, in seconds of CPU | 3.1, 3.3 | 0.8, 1.2 (from above) | 1.0, 1.0 |

Every change of one byte in a stored value was tried. 48 of 13,824 raised an error, as they would have in each later run of the program. The value's form is now checked as it is read.
