# Relays: sending what must outlive a runner

## The problem

Once a script's session lives on its runner, nothing at a gateway can finish a call whose runner is lost. Side effects,
printed streams and stored guesses would then park or leak with every lost runner, where the release lost them only with a
gateway. Leaving their sending at the gateways would keep about 60 of a script's 102 requests on the one kind of node that
cannot be added freely, since each gateway takes 11 of the store's connections.

## What was built

A relay sends, keeps the answer until it is saved, and decides nothing. `core/relaying.py` has the exchange.

| Question | Options | Chosen, and why |
|---|---|---|
| How can a relay say "I never sent that", for good, in bounded memory? | Remember every key: 1.3 million an hour at the target, for ever. Remember for a while, and stamp each intent with the relay's clock: a run that waits in the queue for longer parks. Number side effects on each link. | Numbers. Nearly all are used and leave, so a link needs its highest number and two small sets. A link that has ended takes nothing more, so no clock is involved. |
| Where is a try's relay recorded? | In the intent's row. In a row of its own. | Its own row, in the intent's commit. An intent is written once for each script, but a try that never left goes again through another relay. |
| Is the go-ahead still needed? | Send once the intent is saved. Wait for the relay's connection, and then say go. | It stays. Without it, a relay that died while connecting, or just before, would park the run. It costs one round trip to the relay. |
| How does a script get its answer after its link has broken? | Reattach to the same relay. Treat it as a lost sender. Ask through the gateway. | Through the gateway, four times a second. That also covers a relay that only the runner cannot reach, and gateways need the same question for lost runners. |
| May a relay push an outcome into the record? | Whenever it has not been released. Only once the script is over. | Only then. A live script may judge the answer otherwise, as when it hides a refusal and sends again, and rows are written once. |
| Who deletes a lost runner's stored guess? | The relay, unless it has heard that the script reached it. A gateway's verdict. | The gateway, from the record, once that script is fenced. The runner can die between saving the answer and telling the relay. |
| What does an earlier `cluster.toml` get? | Implied relay nodes, on ports that the kernel picks. A relay in each gateway's process, on its port. | The second. Implied nodes would have no systemd unit, and no opening in a firewall. |

## Wrong guesses

- The first plan let a live script's question write "unsent". Its next intent has the same row as the one taken back, so
  a crash after the second try would have sent the side effect again. A live script is now only told.
- The relay in a gateway first existed only if the file listed none. But whoever starts nodes by name, as the released
  deployment guide does, would have had a cluster whose side effects wait for ever. It is now always there, as a spare.
- A resumed script first got a relay's stream only once that was whole. A test whose server waits for each word to be read
  then hung, as would a feed, or a tool server that asks its client a question. Each part is now passed on as it comes.
- The ledger of stored guesses took a raised epoch for proof that an answer was abandoned. A session now outlives its
  gateway, so that would have deleted an answer which the script then used.

## Evidence

`tests/relay` runs the real relay and both of its ends on a virtual clock. It kills, pauses, cuts off and resets each node at
every message of a run with two side effects and a printed stream, and then tries 240 seeds of two to four faults.

| Fault | Release | Now |
|---|---|---|
| A runner, at any point | No park | No park |
| A gateway dies during a side effect or a printed stream | Parks | No park, and no restart |
| The sender is paused or cut off for 12 s during a printed stream | The script restarts | No restart |
| The sender dies after the go-ahead | Parks | Parks |

## What a model that had not written it found

| Trial, on a crowded machine | Runs | Faults | Parks | Loss, repeat or wrong output |
|---|---|---|---|---|
| `lookahead chaos`, three seeds, one not cancellable | 246 | 31 | 0 | None |
| A campaign with its own checker, seed 42 | 50 | 16 | 1 | None |
| The same, seed 43 | 69 | 19 | 1 after a cancel, and the last bug below | None |
| Scripts that post without a break, as nodes are killed or paused alone and in pairs | 10 | 21 | 8, each at its sender's death | None |

A third seed of that campaign tested only its 64 runs of no team, since its server was closed to teams. The release was not run beside these.
A relay and a gateway's spare both refused seven kinds of bad ticket, and a team's request to their loopback.

These were mended:

- A relay woke while `settle --not-done` was waiting for it, and its outcome was saved. The settlement was then accepted, and the side effect was
  made twice. It is now refused once an outcome has turned up that is about to resume the run.
- `--force` did not give up a relay whose machine was gone, so its run could never be retried or deleted. The operator's word is now saved with the call.
- A later release's kind of message, on a script's line, ended the attempt. It is now skipped.
- A resume crashed, and so parked for good, if a thread had made a request and then waited outside any tool.

A relay that woke and got a failure, or no answer, still let that settlement through. A park on a silent relay is now noted in the record, and the first settlement after that relay's return is refused.
So is one during whose wait it returns. A relay that wakes, sends and dies before the settlement is taken for dead, as a runner is.
