# One commit for an answer

## The problem
A resume reads the clock afresh if the last reading led only to an unanswered read, so that [a token can expire](rerun.md). The entry `Observed` says that the read
was answered. A script [waited for it to be saved](handover.md#a-consumed-answer-that-was-asked-again), after the commit of the answer itself. With the OpenAI SDK
every request follows a reading, and a recorded script waited for its trail 59 times.

## The options
| Option | Verdict |
|---|---|
| Do not wait, and change nothing else | Brings back the consumed answer that was asked again. |
| Write `Observed` with the request | No reading would ever be taken afresh. |
| Have the gateway save it with the answer | The script numbers the trail's entries, and other threads add to it meanwhile. |
| **Let the saved answer stand for it** | Chosen. |

An answer is saved before the script gets it. So when a gateway starts a script again, and the trail ends with a reading and then a request whose answer has begun,
it adds the entry itself. The format is unchanged. One case differs: if the gateway finished the call after the script's death, the resume now keeps the old reading and
takes that answer, where it used to ask again.

A script now waits for its trail 19 times, mostly for lookups that came early, whose step has to be saved before they are taken.

## A race that the wait had hidden
The agent took an answer for awaited, and so for saved after its step, if word of the save came after the script's request. A guess's commit can cross that request.
`Kept` now says whether the gateway had heard the request first.

## Writes that nobody waits for
The result of a guess now joins the commit that held rows get every 0.1 s, unless the script asks for it sooner. So does the middle of a stream that a runner sends,
if the script's leeway covers the delay. [The replay](gateway-replay.md) has what each gains.

The seeded schedules of moves timed out on one seed after this. A park there needs a gateway that lasts 3 s, and their endless faults allowed that only by luck.
The faults still last for 2,000 s. A park may come after them only if no gateway lasted that long, and any other ending has to come within 200 s.
