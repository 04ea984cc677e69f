# Sessions at runners

## The problem

A script cost its gateway 1.3 to 2.1 s of CPU. The gateway held every prompt and waiting guess, read every answer, and
compressed it. The store has connections for 44 gateways, so that cost capped a cluster. A profile showed that almost none
of this work needs anything that runs share.

## What was chosen

The session moved to the runner, beside the agent, where `lookahead run` already had it. The gateway keeps what is
shared: fencing, slots, encryption and group commit. This entry covers the line, saving and moves. Slots and relays have
their own.

| Question | Chosen | Rejected, and why |
|---|---|---|
| What a move is | The session lives on, and sends its unsaved batches again. | Rebuilding the session at the next gateway from what the runner had seen. That took five kinds of message, and cut any call that the lost gateway was sending. |
| Which epoch a row names | That which started the script. The gateway writes under its own. | The present epoch. A batch would have to be rewritten each time that it is sent again. |
| How a runner learns that it is fenced | It does not. The gateway releases the script, which waits to be adopted or revoked. | A "fenced" answer. The next owner usually wants the script, so the runner could do nothing with it. |
| Rows after a script is revoked | Those that the store takes from any epoch go to any gateway, with the run's ticket. | Keeping the line open. It would need a second way all the same, for a lost gateway. |
| Who decides that a script may be stopped | The runner, which sees each step before it is saved. | The gateway, from trail rows. It would have to open them, and would see a step only after the point at which to stop. |
| How long the runner holds rows that nobody waits for | 5 ms, and at most ten releases a second | 0.1 s, which a runner's death would lose each time. None, which makes a row of each line printed. |
| When the witness hears of a call | At once, in a message that nobody waits for | With the next batch. A script that kills its runner just after an early result would then kill a third one. |
| A store that was restored under a live script | The recorder keeps 64 saved batches, and sends again all from the record's last trail row on. | Refusing the script unless the record has all that was acknowledged. Every restore would restart every script. |

Holding a stream's batches for longer, to save it in fewer parts, was deleted. A model's stream is now saved once. Other
streams at safe lines are again saved at the usual pace.

## Measured

`lookahead bench --runners 1 --gateways 1 --rate 1800 --seconds 80 --scale 0.3 --not-cancellable`, 30 scripts of the
realistic profile, on five cores of a busy machine, with the runs one after another. All were right. The figures include
each node's idle cost over about 200 s, and these were a program's first runs, whose streams go through the relay.

| CPU seconds | Before | After (two runs) |
|---|---|---|
| Gateway | 50.3 | 23.2, 24.5 |
| Relay | | 18.1, 18.1 |
| The runner's own process | 44.3 | 58.5 (second run, under a profiler) |
| The runner with its scripts | 371 | 363, 368 |
| Median speedup | 3.83 | 4.00, 3.79 |
| A chain's speedup | 0.96 | 0.95, 0.91 |

Three chains at a tenth of their latencies, side by side on the same cores, ran at 0.74 before and 0.73 after. So the
move did not shorten a needed call. It still takes one round trip for its slot and one for its save.

## One runner on many cores

The runner's own process takes 2 s of the 12 s that a script costs its machine. So one process would be full with about
six cores busy. Its profile is flat: no function has over 3.2% by itself.

| Option | Verdict |
|---|---|
| Make the process faster | It would have to be ten times faster for 64 cores. |
| A helper process for each script, as in a local run | Each would need its own connections to gateways and servers, or a further hop. |
| Ask operators to start more runners | A default has to be right. |
| A fixed number of processes, by cores | Each needs a link to every gateway, also where scripts mostly wait. |
| More processes as they are needed | Chosen. Each is a whole runner, so placing, moves and the sharing of memory already work. |

With the thresholds lowered so that five cores would do, one runner grew to five processes under 43 scripts, and all were
right. Its first three used 12.9, 13.0 and 12.8 s. It has not been run on 64 cores.

## What the tests found

The schedules of moves (`tests/protocol/test_handover_schedules.py`) once allowed a park at a side effect and a restart in a
stream. They now allow neither, and no repeat unless the quota is cancellable. They found two faults in the new code:

- Batches that had been skipped at one adoption were forgotten, so a second restore could lose a result unnoticed.
- A stream that the script had read unsaved was announced again when it was saved, and that message reached the script.

## What a model that had not written it found

It ran scripts with printed and gathered streams, threads, tasks, commands and tools of their own against a server that never
gives one answer twice. Each run's output had to equal its side effects, with each of those made once.

| Tried | Result |
|---|---|
| A cluster of 0.5.0 with 6 finished, 12 unfinished and 2 parked runs, upgraded | All ended right, the parked ones after a settlement. |
| 12 local runs that 0.5.0 began, and 12 of this code, killed and resumed | All right. |
| 185 runs under 21 faults: kills of the store's primary, and kills, pauses and SIGTERMs of gateways, runners and their further processes | All right, with no park. The runners were made to have three processes each. |
| 24 runs with side effects of their own, on runners that were killed or frozen | 7 parked in such a step, as they must. |
| Restores under live scripts | From a file alone, all 6 parked. From the archive, all 6 went on. Neither repeated a call with an effect. |
| A team's runner that spoilt its rows, endings and figures | A spoilt row harms only its run, whose `show` and `explain` can end in a traceback. Endings did more harm. |

Mended:

- The notes of an ending were not checked. Bytes in place of an error's text stopped each gateway that sent the run's callback,
  and a wrong count of files broke `list` and other teams' callbacks. The scribe now checks the notes that shared work reads.
- Only messages on a line were checked. A beat or a list of strays with a wrong type could raise in a duty of the gateway.
  All messages of a team's runner are now checked. Other runners pass on what teams' scripts say, so they are not hung up on for it.
- A late outcome with a number out of range raised an error that was taken for a stall of the store. That write, with other
  runs' rows, was tried for ever.

Left open: a step's second park gives the time of its first try, as in 0.5.0. A runner's processes can together be above its
`capacity` for a while, and `cluster stop` names only the first one's runs.

## What each node holds, as shipped

| Node | Holds |
|---|---|
| Runner | Each script's session. It has no key to the store, and is believed about a run only with that run's ticket. A busy one starts up to one process for every four cores, which divide its `capacity`. |
| Gateway | The quotas and budgets. It checks, encrypts and commits runners' rows. No prompt reaches it, and it opens no answer. |
| Relay | The requests that must outlive a runner, and sign-ins by NTLM or Negotiate, which belong to a connection. It keeps each answer unread until that is saved. |

Each end of a connection proves that it has the runner's key, and only TLS protects what follows. A script waits for no commit when it takes a model's early answer that is saved, and for one at any other answer
or at the end of a model's stream. It waits for one at each part of any other stream, of a stored one, and of one beside a shared file that is open for writing.
