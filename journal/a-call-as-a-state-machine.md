# A call as a state machine

## The problem
`Occurrence` had 47 fields and 55 methods, read the clock, set timers, and called its try and its session, which called it back through two protocols of 70 members.
At-most-once lived among all that, and could be tested only by seeded schedules.

## The options
| Option | Verdict |
|---|---|
| One machine for the call and its tries, with every fact in its events | Not built. Blame, vetting and the holding of streams consult the gateway and other tries, and some change state as they judge. |
| **A machine for the call, and a judge that turns parts into its events** | Chosen. The machine has the intent, the counts of shown and saved parts, and every way to stop. |

`calls/machine.py` has no clock or I/O, and a table says which events each state takes. The judge and `Flight` still read the clock. Tries depend on two plain classes,
`Question` and `Context`, so the protocols are gone.

## What it gives, and costs
A test walks every order of events that a model of the driver allows, in a second. It checks that no side effect leaves twice or before its intent is saved, that nothing is read
which no act would save, and that no needed call is stranded. The tests of sessions gave the same results before and after.

The code grew, from 950 lines to about 1,500. The names of events and commands are 250 of those.
