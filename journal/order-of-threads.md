# The order of threads and tasks

Replay has to give threads and tasks the order that they had, or shared lists and files come out otherwise.

## The rule

Whoever wakes holds a baton until it waits again, live as well as on replay. A task holds it until its loop is idle. The
record is the order in which the baton was taken. So what happens between two wakes depends only on that order.

## Options

| Option | Outcome |
|---|---|
| Hand over after a set time, as in 0.2.0 | Wrong. At 250 ms, tasks were still up to three turns late. 400 calls took 20 s to replay. |
| Keep the order on replay only | Rejected by reasoning: two answers in one round of a loop reach the script in the order of their number of hops, which no record shows. |
| Before each turn, read every thread's state from /proc | Right, but 400 calls took 22 to 37 s on a loaded machine. The first guess was that too many threads were read. The cause was that a replay is traced, so each system call costs two switches. |
| Track who waits on a `threading.Condition`, and read /proc only for a thread that blocks elsewhere | Kept. The same 400 calls took 7.7 s under that load. |
| Order locks by patching the built-in type | Rejected: it would slow every lock, and reach the runtime's own. The script's own locks get a stand-in. |
| Make trio's tasks strands, with a baton and no reversing of batches | Taken back. Four scripts with no timeout went from wrong to right, 5 of 5 each. But one with `move_on_after` went wrong 5 of 5, since trio's deadlines run on while a task waits for its turn. Ordering them takes trio's private heap of deadlines. |

Threads that race on a plain variable cannot be put in order, short of running one at a time, since nothing shows the race.

## Cost

Live, an answer may wait for another thread's work: at most 50 ms, and about 8 ms if that thread blocks where the runtime
cannot see it. Each part of a stream among threads adds an entry to the trail.
