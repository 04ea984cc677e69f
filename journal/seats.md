# Lending seats, and the tail of a batch

Every live run held a seat in every quota, so lookahead stopped while slots stood idle. All real-time figures are from one
run each, on four cores of a busy shared machine, with every answer checked.

## Which seats can be lent

| Load | Limit | Before | After | The rule that gains it |
|---|---|---|---|---|
| 10 calls of 1 s beside 20 scripts that sleep for an hour, 20 slots | As alone | 11.5 s, or 3.6 times as long | 1.3 s, as alone | A sleeper says when it wakes |
| 10 runs a second, each with 10 calls of 2 s and then 22 s of silence; 400 cancellable slots, 3 gateways | 2 s | 7.5 s, p99 9.8 s | 2.0 s, p99 2.2 s | Quiet runs share a cushion |
| The same, not cancellable | See below | 13.8 s, p99 18.1 s | 14.4 s, p99 19.7 s | None applies |

**Sleepers.** A guess may start in a sleeper's seat only if it will be out of it 5 s before the wake. If it cannot be
cancelled, that means one longest call earlier still. A script with threads, an alarm or children says nothing.

**Quiet runs.** We first meant to keep no seats at all under a cancellable quota. But a slot rests for 0.1 s after a
hang-up, and [with no seats](quota.md) 41% of needed calls waited for that. So runs that have been silent for 2 s share
a third as many slots, and at least 8. Runs that return at random never outran that cushion in the seeded tests. If over a
third return within 0.1 s, the rest wait for those 0.1 s, where before they did not. Faults line runs up like that, so
the seats are taken back while the store is stalled or a runner is silent. The 2 s are the time that it takes to notice either.

**Unused quotas.** Going by what earlier runs needed would strand a script that calls a model for only some inputs. So a
program also has to have ended well without marking any tool with the quota, and to have no route marks.

**The third row is a miss.** Its 220 silent runs may all call at any moment, and nothing that they say rules it out. With
the reserve that leaves 158 slots for 200 slots' worth of calls. Two rules would close the gap, and we built neither: keeping
seats by the measured rate at which silent runs return, and freeing a seat once a run has made as many calls as its program
ever has. With either, a batch whose runs return together waits for a whole call. A sound rule would need the shadow to
prove that the script has no more calls in the quota.

**A run's sure guess in its own seat** was not built either. A sure guess is a call that will come, but not always the next
one: a call whose prompt depends on a pending search comes first, and the shadow cannot name it. The gain is one slot for
each run that has guesses out and no needed call, which is none in the loads above.

## Waits behind guesses under a cancellable quota

Six wide runs fill 120 slots at three gateways with guesses. Three chains arrive each second, and one gateway meets a fault halfway.

| Fault | Of about 720 needed calls, those that waited behind a guess before | After |
|---|---|---|
| Drained | 48, for up to 2.43 s | 0 |
| Killed | 34, for up to 0.54 s | 0 |
| Paused | 58, for up to 0.10 s | 0 |
| Drained, and the quota is not cancellable | 6, for up to 0.79 s | 3, for up to 0.53 s |

We had blamed the faults, but over half of the waits came before them. There were three causes, which we did not time apart:

- A cancellable quota had no reserve, so a new run waited out a hang-up. It now has half of the usual one.
- A gateway hung up on guesses only if its own share and the others' seats passed the quota. With guesses at two gateways
  neither did, and a run at the third waited for a guess to end. A test with guesses that never end showed it at the 17th new run.
- Moved runs come in a burst. The reserve now grows by their number once a gateway drains or is 2 s late. A kill gives no
  such warning, so a gateway with more runs than the reserve can still cost them a hang-up.

## A batch that fills the quota

The floor is the needed calls' time over the slots. `benchmarks/batch_tail.py` has 200 slots and a floor of ten minutes. Its
doubtful guesses are all wrong, which flatters the first rule. Time over the floor, on seed 0, not cancellable:

| Rule | `typical` | `few-runners` |
|---|---|---|
| In order | 1.446 | 3.721 |
| Lookahead as it was: the oldest run guesses first | 1.065 | 1.176 |
| No doubtful guesses, by itself | 1.064 | 1.167 |
| The youngest run first, by itself | 1.060 | 1.153 |
| Runs take turns, by itself | 1.046 | 1.196 |
| Turns and no doubtful guesses, as built (three seeds) | 1.042 to 1.045 | 1.139 to 1.148 |

We expected wrong guesses to be the loss. But admission keeps needed calls waiting until the queue is empty, so no guess
starts before the tail, and there sure ones go first. The loss was the order: the youngest runs got no lookahead until the
end, when they were too few to fill the quota. Turns by themselves raised wrong calls from 2.4% to 6.9% with few runners, so the
two rules go together. Outside a batch the oldest run still goes first, since there each run's own wait counts.

With few runners the target of 1.05 is missed. Guesses fill the quota for the whole batch there, so the reserve for newcomers,
7% of 200 slots and 4% of 5,000, idles throughout. Lending it would make new runs wait behind guesses.

## Seats that went to another gateway

At first a lent seat left its gateway's share. A model that had not written this put 24 runs at one gateway and a wide one at another, under 40 slots,
and let the 24 call at once. Those that waited for over 0.5 s, in one run each on a busy shared machine:

| The 24 runs, and the other gateway | With no lending | Lent to any gateway | Lent at home |
|---|---|---|---|
| Asleep; paused; cancellable | 0 | 22, for up to 23 s | 0 |
| Asleep; killed; cancellable | 0 | 24, for up to 0.8 s | 0 |
| Quiet; paused; cancellable | 0 | 14, for up to 4.2 s | 0 |
| Asleep; it alone has seen how long its calls are | 0 | 16, for up to 4.5 s | 0 |

So a gateway now keeps such seats in its share, after all other seats and the reserve, and lends them to its own guesses. Only a sleep that outlasts
a lost gateway's last slots frees a seat for all. The price is paid where runs are spread unevenly: the wide run here had 11 guesses out in place of 27 or 35.

## Taking back what weakened promise 4

Two rules above let a needed call wait for a guess where 0.3.0 did not. Both are gone, and
[a patch](quiet-seats-and-learned-charges.patch) has the old code. One run each, on three cores of a busy shared machine:

| Load | 0.3.0 | With the two rules | Now |
|---|---|---|---|
| 10 calls of 1 s beside 20 scripts that sleep for an hour | 11.5 s (from above) | 1.3 s (from above) | 1.3 s |
| Runs with 22 s of silence, 400 cancellable slots: median, p99 | 7.1 s, 9.7 s | 2.0 s, 2.2 s (from above) | 10.0 s, 12.5 s |
| 90 silent runs call at once: those that wait | None | Up to two thirds, for 0.1 s | None |
| A guess in a sleeper's seat never ends | No wait | Waits as long | No wait |

**Silent runs keep their seats.** A cancelled call may hold its slot for 0.1 s, and a silent run may call in any instant. So a lent seat costs either a
wait or an overdraft, whatever the cushion's size. That is the limit: 220 silent runs leave 180 slots for 200 slots' worth of calls. The rest of the loss was the reserve: see below.

**A guess has a longest life.** The longest call seen says nothing sure of the next. So under a quota that is not cancellable, a seat is taken back 12 minutes before
its sleeper wakes, and a guess of that age which is still in the way is hung up on. The SDKs give a call up after 10 minutes, and a lost gateway's last slots
are freed then too. Shorter sleeps lend nothing under such a quota. Reading the code also showed that no timer was set for taking a seat back, so
a quota with no other events would have hung up too late. A test now drives one by its timers alone.

**Every run has a seat in every quota again.** A program that had ended well without naming a quota kept no seat in it, so a later run that did name it could wait for
a guess. A name can be computed, or come with a late import, so nothing rules that out. The price is 0.3.0's: a quota with fewer slots than there are live runs has no lookahead.

## Empty seats as the reserve

Under a cancellable quota, four empty seats now stand in for a slot of the reserve. A new run starts at once, and a guess is hung up on. A call waits only if nearly all of a gateway's silent runs
call within those 0.1 s. Then one waits for each new run, which on 0.3.0 always waited as long itself. The load is that of 22 s of silence, at three gateways:

| | Virtual clock, three seeds: median | Waits behind guesses | Hang-ups | Real time, on a busy shared machine |
|---|---|---|---|---|
| 0.3.0 | 9.1 to 9.9 s | About 730 | About 720 | 7.3 to 7.9 s, in four runs |
| A reserve beside the seats | 9.9 to 10.3 s | 0 | About 65 | 11.3 s |
| Empty seats, and one free slot | 8.6 to 8.8 s | 0 | About 180 | 7.8 and 7.9 s |
| Empty seats, as built | 8.7 to 8.8 s | 0 | About 780 | 7.4 and 7.6 s, beside 7.4 s on 0.3.0 both times |

The free slot (`max(reserve - on_credit, 1)`) saves 8% of the requests. But in real time it lost 0.6 s to 0.3.0 beside it, and we did not find out why.

## The rules for seats and slots as shipped

Needed calls go first, and no guess starts while one waits. Each live script also has a *seat*, which is a slot that guesses may not take,
for each call that it makes at once. A cluster lends out the seats of scripts that are in a long `time.sleep`.

A cluster also keeps a reserve for new runs: 8 of 40 slots, 206 of 5,000, and never over a fifth. A cancellable quota keeps half as many, and while no gateway is failing, four empty seats count as one of them.
The reserve grows by up to half of the quota while a gateway is draining or silent. A new run that finds no seat in 0.25 s starts without one,
and its calls share the free slots after 5 s at most.

Among waiting calls, the team with least for its weight goes first, then its highest `--priority`, and then the submitter and
the program with the fewest slots. Submitters and programs are balanced only within each gateway. Runs from a long queue start no doubtful guess while the quota is full.

An unwanted call is hung up on if its quota is cancellable or unlimited. Otherwise it keeps its slot until it ends. lookahead stops
waiting for it after ten timeouts of silence, once a stream outlasts the longest call, or when a guess has had a lent seat for 12 minutes. Where nobody can see
a call's end, the slot rests for ten timeouts after a timeout, or else until the call is as old as the *longest call*. That is 30 s
(`longest_call_seconds` on a cluster), or 1.5 times the longest call seen in the last hour.

A run whose seat was lent counts as new if it makes a call after all, as from a signal handler.
