# Checking the promises from outside

**Problem.** A checker that reads the runtime's record trusts the thing that it judges. "Consumed" is the hard word:
no client or server sees it. And on several machines no two clocks agree. Current results are in docs/benchmarks.md.

## How a consumed result is seen

The script writes each result to a file of its attempt as it receives it, and the model's answers are truly random. A
result that was lost and asked for again then differs between two attempts. Stdout would not do: it is released only
once saved, so it hides exactly the bug "consume before save". That planted bug was caught only by this comparison
(10 of 63 runs), and broke no other check.

"Never asked again" needs an order between a script's event and a server's. A side effect at the server proves that
every call before it was consumed, so the server's clock is the only one used.

## How faults are made

| Need | Tried or considered | Chosen |
|---|---|---|
| Partitions | A proxy on each link (considered): it needs hooks in the config, and cannot lose packets one way | A network namespace for each node, and a blackhole rule in the router. It also runs the several-machines path, with TLS |
| Clock skew | libfaketime 0.9.10: with the monotonic clock left alone, Python 3.13's `time.sleep` raised EINVAL | A preloaded shim that adds an offset from a mapped file, so clocks can jump under load. It misses etcd |
| Power loss | SIGKILL on tmpfs: passed, but every write counts as synced | An ext4 for each node, shut down without a flush |
| First come, first served | A switch in the quota (considered) | Scripts that send all their calls from threads, so that all are needed |

## Faults that did nothing

The full disk passed at first because it reached nobody, three times over. PostgreSQL wrote into log files that it had
made earlier, so the fault now forces log switches. Runners kept their runs' folders beside their data folders, off
the small disk. And finished runs freed as much as new ones needed: 9 runs started on a "full" runner, against 9 and 11
on the others. The disk is now kept full. A fault needs evidence that it struck, just as a checker needs planted bugs.

## Faults that struck by luck

The test of the missing start gate once found nothing. `amnesia` cut one replica off for 6 s, killed the other two, and
healed the cut. But a machine here is a network namespace, and its kernel outlived the "power loss": it went on
retransmitting the dead primary's log, and the replica that should have been behind caught up. TCP's fifth retry comes
after about 6.4 s, so the faster the machine, the likelier that was. Bytes by which that replica was behind, one trial each:

| Cut for about | Processes killed: at the loss, and 8 s later | Namespace replaced too |
|---|---|---|
| 6 s | 221,000, then 0 | 216,592, then the same |
| 6.4 s | 173,672, then 106,624 | 181,464, then the same |
| 7.5 s | 292,432, then the same | 309,984, then the same |

So a machine that loses power now gets a new namespace, in every fault. `amnesia` also waits for a whole run to finish on
the two replicas, and until there is a primary or the old copy is seen to be held back.

The other two bugs were caught by cutting a gateway off from the store under load, in 10 of 63 and 14 of 70 runs. Those
counts looked safe, but the runs share their luck. A missing fence shows only if a run is just before a side effect, its next
attempt goes to another runner, and the old gateway's write comes back before its heartbeat, which is one race for all its
runs. `usurp` arranges each: two scripts wait for a cue, the runner is cut off from the other gateways, and a lock holds up
heartbeats. That lock is the one place where a fault knows the store's tables. Planting a larger bug, with the heartbeat's check
removed too, would have been simpler, and would have shown less.

## A witness that the runtime blinded

"Consume before save" later went unfound again. The first guess was the runner's go-ahead for side effects, which had just
come in, or the pause of 1 s in `usurp`. It was neither. Appends outside a run's folder had begun to save an intent first,
and the witness appended to its trace. So a script that was cut off from the store stopped at its trace, two lines in, and
could never write down a result that it had been given too soon. The checker had lost its sight of promise 3, and only the
planted bug said so.

| Code | Trials that caught the bug |
|---|---|
| Appends wait for the store (`ebea239`) | 5 of 6 |
| And nothing is left in doubt during a call (`8099004`) | 0 of 6 |
| The trace is a new file, opened with `"w"` | 20 of 20, on cores kept busy |

Writing through `io.FileIO`, which the runtime does not follow, was the other way. It rests on a blind spot that may be closed.
`usurp` now also waits for its stale scripts to write a line with no store, so a blind witness is an error that names itself.

The pause stood for "the gateway is not about to read which runs it owns". Now the fault wakes the gateway's review, sees it
wait for the lock, cuts the link, and ends the gateway's sessions, so that TCP cannot deliver an old answer later. One time limit
is left, the lease of 30 s, of which the fault takes about 11. If the stale write gets no answer, the fault is staged again.

## A second recorder

The load of `lookahead chaos` has few side effects, short calls and no files. So the go-ahead, the slots for stragglers, lease
renewal and files elsewhere were checked once with a throwaway server, script and checker on the same namespaces. The server never
refused or hung up, and gave every request a random receipt, which the script printed and put into its next request.

| Aimed at | Faults | Seen |
|---|---|---|
| The go-ahead | Intents held up by a trigger, then the gateway killed, unplugged, frozen or cut off | 48 runs, 38 resumed, none parked, each side effect once |
| Side effects back to back: marked, unmarked, retried on a timeout of 2 s, and on a raw socket | 14 steps of gateway, runner and store faults, some in pairs | 4,632, each once and in order. 4 runs parked, all after a gateway's death, and each side effect had happened |
| Stragglers | A gateway killed or frozen with two calls of 110 s, under a full quota of 8 | 6 in flight for about a minute, then 8, never more |
| The same, when the resumed calls are as long | Killed | 5 in flight throughout. A call in flight counts by its age, so the share was not freed while they lasted |
| Leases | Ten gateways, a full quota of 12, and commits of up to 1 s for 90 s | Never over 12, and no gap over 2.0 s. Gateways lost their runs twice, which cost only time |
| 600 requests a minute | A gateway killed, frozen, or cut off from the store, for 40 to 70 s | At most 538 in any minute |
| Slower beats | Six idle runners for 60 s | None was taken for silent |
| Drains | 12 nodes stopped and started under load | 132 runs, 28 resumed, none parked |
| A shared log, and a SQLite file for each run | Runners paused or frozen for 11 to 14 s | **6 of 39 resumed runs had a line or a row twice**, all after a pause. After the fix, 0 of 65 |
| The same | Partitions, power loss and a paused gateway | None wrong. 7 of 21 resumed runs parked on a commit in doubt |

A paused runner's scripts are not paused. One that waited for its intent to be saved went on when the runner woke, long after
the run had finished elsewhere.

## What the checks found

| Found by | Fault | State |
|---|---|---|
| Generated programs | Every local resume crashed: another entry came before the trail's first | Fixed |
| `kill:gateway` | A run parked by a gateway named no call id. The checker's operator could not find the side effect, settled it as not done, and it ran twice | Fixed. The operator no longer guesses |
| The flood, under tokens a minute | 256 tokens were charged for good for each short answer. Chains took 2.7x plain, with gaps of 34 s | Fixed: 1.003x |
| The flood at full size | A gate's timer raised under uvloop | Fixed |
| The second recorder | A paused runner repeated an append or an insert when it woke | Fixed |
| Full size on 8 cores | Starved simulators, and a storm of restarts | Open: see docs/promises.md |

Wrong guesses of the checker's own: that an unreachable cluster exits 2 (it is 69); that exactly 6,000 guesses would be
in flight at once (under load, runners fell silent and 82 were dropped); and that a tool which appends to an outside
file "only makes HTTP requests". That test parked, rightly, and now watches the server's log instead. The mass death also took each
guess to be sent once. A few are pre-empted to seat new runs and come again, which used up the server's holds, and the wait never ended.

## What `chaos` checked at `a2847cd`

The faults kill, pause, partition, drain, skew, fill, wipe, rewind, slow, preempt and unplug nodes, lose a zone, and make the provider
shrink, ration and overload. The scripts use both SDKs with streams, git and pytest, builds that leave megabytes, checkpoints, a database and thread pools; `--script` chooses.

| Promise | What is checked |
|---|---|
| 1 | The script writes down each result as it receives it. Plain Python, fed those results, makes the same calls and gives the client's output and exit code. Each occurrence has an answer of its own in the server's log. Each read saw the last write. |
| 2 | The server's side effects are the script's, in order, with no overlap and no call id twice. The database has each committed row once. |
| 3 | Answers are truly random, and every attempt at a run received the same ones. No request arrives after a side effect that proves it consumed, unless from the address of a gateway that was out of touch by then. Output that was shown is still there after the last fault. |
| 4 | The server's peak is within the quota, and it refused nothing. |
| Recovery | Every run ends, and every node is ready again, within 180 s of the last fault. A run parks only if the gateway that made its latest calls was hit, or a runner during a commit. |
