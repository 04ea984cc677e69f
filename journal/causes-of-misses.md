# Recording why each call was late

## The problem

On 13 misses of public programs, `explain` named the true cause once. It had three faults.

- It charged a late call to the stop on the nearest line, which was often the script's last POST.
- It asked what the shadow was doing as the script came to the call. A result has just arrived then, so a pass is nearly
  always running. Every plain chain was reported as "the shadow was still at work".
- A guess that the gateway kept back for the allowance, or sent late under a quota, had no cause at all.

## The design

`agent/causes.py` judges a call by the pass that stood as the script's previous wait ended. A pass reports where on its
path it met each stop. Only a stop between the script's previous call and the next call on the path can be blamed, and
only if it ended the pass, is on the call's own line, or the pass has a call that no result will settle. A guess that was
asked for in good time, but ran for much less than its age, was held by the gateway. `explain` then names the limit from
the run's spans and the gateway's notes.

## Figures

A model wrote 25 scripts and their causes before it saw any output: 13 to build with, and 12 to run afterwards, of which
one turned out to have no miss. The same model built the change and scored it. A script counts as right if its dearest
finding about late calls names the cause. Calls took 0.7 s. Each figure is from one run on a shared machine.

| Scripts | 0.3.0 | First run | After fixes for what that showed |
|---|---|---|---|
| 13 to build with | 6 | 12 | 12, and one in general words: a raw socket, whose line is not named |
| 11 run afterwards | 5 | 10 | 11 |

The changes were not run one by one. Of the 13 wrong reports before, four came from the first fault, seven from the second,
and two from the third.

## Wrong guesses

- The charge to the nearest line looked like the main fault. The moment of asking was the larger one.
- "The pass awaited the previous result" looked like proof of a chain. But a pass awaits a client's first answer in any
  case, to see whether another request follows, so the second call of three scripts was taken for a link in a chain or a
  library's. At the first wait, a stop or a mismatch now counts for more.
- A tool that is not closed has no key, so the agent never hears of it in time. Its span says so, and `explain` reads that.

## Still vague

- Lanes have one cause: the item's lane had not begun, or needed an earlier result.
- A library's loop over independent items and a library's own chain get the same words.
- The gateway notes the allowance once for each quota, not for each call. A cluster's quota is not in the run's settings,
  so a run that met both may be told of the allowance only.
- An unknown value does not carry the stop that made it. Of two stops in one gap, the first is blamed.

## Causes that were still wrong

These were found by reading `explain` for scripts whose true cause was known.

| It said | The truth | Rule now |
|---|---|---|
| 20 calls needed an earlier result | Their chains' first calls had been found, and not started | A chain's links take its head's cause, if the head was found. With any other cause, one misjudged link would mislabel a whole true chain. |
| Raise the quota | None was set: the server had refused calls | Such a wait has a heading of its own, and no advice |
| The call waited for a sleep | A lookup on this machine followed a file's change | A cause of its own, with the mark to write |
| Only lanes can look ahead here | Passes had, too slowly | Not said of a line where a pass has started a call |
| Mark that work as pure, or make calls over HTTP | The script waited for a core | The kernel's count of that wait is saved with the run |
| Lower `--max-waste` | Sure calls had gone stale | Advised only for guessed branches |
| The request does not quote the earlier result | It names it as `previous_response_id` | A stored answer's id is a quotation |
| The cause is not known | The script's framework had ten calls in flight by itself | Said if another call was awaited |
