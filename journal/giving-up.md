# Giving up on a wait

**The rule.** Where the script gave up, the server sees a hang-up, and a replay waits until the script gives up again.

| The task was waiting for | What the record has |
|---|---|
| A part of a response | How many parts it had taken, and after how long it hung up |
| A tool's slot, or under trio a thread or a sleep | That it gave up, and after how long |
| Anything else, under asyncio or uvloop | The timer that ran out. A new request that is a side effect waits for it. |

The hold ends 2 s after the recorded time, after the timers that the record still has, and after trio's own deadline,
whichever is last. Then the script is taken not to give up this time, as after Ctrl-C.

## Options

- **Record every timer.** It is exact, and is done for asyncio and uvloop. trio keeps its deadlines in its scheduler, and
  aiohttp shares one timer among a request's phases, so the wait itself is noted as well.
- **Bound the hold by the wait's own length alone.** It was the first version. A timeout around several calls has most
  of its time left when a quick replay comes to the last, so the hold ended too soon.
- **Bound it by the age of the attempt.** Rejected: a resume after Ctrl-C would stand still for as long as the run took.

A timer leaves the recorded order a few rounds of the loop before its cancellation reaches a nested task. So the
request's thread lets the loop go round ten times before it decides to send.

## Cost

A resume after Ctrl-C stands still for 2 s at the interrupted wait. After a failure that has been mended, it also waits
for as long as that wait had lasted.
