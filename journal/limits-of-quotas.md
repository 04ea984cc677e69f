# What no quota can promise

The rows below are arguments. Each assumes that a server never gets more than its quota, and that some guess is sent.

| Known issue | Why it stays |
|---|---|
| A burst of needed calls waits for guesses | With one guess in N slots, N new calls may come at once, and one has to wait for that slot. A hang-up shortens the wait to the time that the server takes to see it. Only an empty quota is safe. |
| A call after a timeout, or after several left streams | Each leaves work at a server that ignores hang-ups, so one thread can make the same burst. One spare slot covers one stream. Nearly every call has a timeout, so none is kept for that. |
| A rise in demand under a rate | The same, with a minute in place of the call's length: nothing gives a sent request back. |
| A dead run's guesses, and a lost node's calls, keep their slots | The server may still be working on them, and does not say. To free a slot sooner passes the quota if it is. |
| A call that nobody watches outlasts its slot | The reverse: any finite rest is too short for some call, and an endless one loses the slot. |
| A model that reasons unannounced passes the limit on waste | Its first bill comes with its first answer. Only waiting for that answer, before any guess of any run, would bound it. |
| An idle generator's command passes the quota | Its reader may be waiting for the call that wants the slot. One of the two promises has to give, and a hang is worse. |
| A node that is paused just as it writes sends late | The check of its lease and the write are two steps, and a pause can fall between any two. Only the server could refuse the late request, and it knows of no lease. |
| A gateway that is cut off with its runner sends for a run that has moved | Both nodes see just what they would in a stall of the store. To stop sooner stops every call in every failover, and any finite lease leaves its own length. |
| A lookup behind a side effect or a wait is sent again | A copy from before the write may be stale, so it has to be dropped. To send none is to guess past no branch that may write. Promise 1 allows the extra copies. |

A page with status 200 that says "busy" is like these: a server may give the same bytes as its true answer, so only never keeping a guess rules it out.

One fault campaign under a cancellable quota of 40 had 317 runs on four crowded cores. Seven runs waited for a seat that a guess had, for 0.10 to 0.21 s,
which is the first row. No other call waited behind a guess for over 0.1 s.

Another, at `0942fb74`, had 236 runs and 18 faults. Six calls waited, for 0.10 to 0.18 s, all during a fault or within 7 s of one. They were not traced one by one.
In a run before it, the teams were shut out of the server by mistake, and 111 calls waited, for up to 11 s. The four long waits that were looked at were side effects that the gateway had held back.
The teams' refused connections may have been taken for strain at that server. That was not confirmed.

[A patch](start-before-the-seat.patch) starts a script while the guess in its seat is being hung up on. In one shorter campaign each, 8 of 127 runs waited over 0.1 s without it,
and 1 of 130 with it, for 0.32 s while a gateway was lost. But a script that calls at once then waits in its call, and not before its start. Two tests in `session/test_guesses.py` failed,
one with 3 of 48 needed calls waiting, so the patch was left out.

`known_guesses_get_effect_refused` parked in 5 of 6 runs, both at 86da5a3f and at 553fb1cb. Its guesses use up a limit that nobody has declared, before any answer can show it.
