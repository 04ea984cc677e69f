# Lanes, polls and sleeps

A model that had not written lanes listed the rules by which a pass holds a call back, and tried polls and sleeps on a loop in a library.

| Script | Python | Lanes at first | Rule now |
|---|---|---|---|
| Polls each of five jobs up to six times, with no sleep, after a model call | All five are done | All five are given up: the six polls went together | Lanes start no repeated lookup. The leader waits there until the script has come to it. |
| Sleeps 0.1 s between calls, by `asyncio.sleep`, an event or a pool's job | 0.35 s apart | About 0.03 s apart | When all of a lane's threads wait, real time passes. |

The leader and the checker agreed on each poll, since neither stand-in said "finished". Agreement shows that a request's content owes nothing
to an answer. It does not show that the request is made whatever the answer. So equal lookups that are votes also go in order in a lane.

The same tester found no trace of lanes in 17 things that a process can share, from mapped memory to signals. Lanes do not get past an open SQLite database in WAL mode.

## The lookup after a poll

`while not done(job): pass`, then `result(job)`, gave a result from before the poll, in lanes and in the passes of 0.3.0 alike. The script's thread saw no wait.

To count every repeated lookup as a wait would put votes in order. The agent can tell the two apart: a poll begins only after the one before has ended.
It tells the script so before it hands over the answer, and only if other lookups have begun by then. Our first rule, that a poll is a repeat which did not
start early, failed: a pass can go through a whole poll while the script is still at an earlier call.

After a crash in the poll, the early result has been saved, and the new agent does not know when it began. So it assumes that one has.
A resume with `--sequential` watches for no polls, and took that result. It now counts as a wait.
