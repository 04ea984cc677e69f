# Only a whole success is kept from an early call

A model that tested the connectors ran small agents against mock providers, which behaved as providers' docs say. With exit code 0, a script
got 4 whole answers where Python got 16, since an overloaded server ended the rest with status 200 and `insufficient_system_resource`. Others died
of a 402 that only our burst had earned, and of a 404 from before a model was pulled. The gateway listed the failures, and took all else for the result.

## What was chosen

The lists are now of successes: statuses, and each API's reasons for ending, checked against the openai and anthropic packages, botocore's model and
Google's reference. A stream on a known route must also say that it has ended. An unknown ending costs a second request.

A guess is only half of it. The script's own try can meet the same 400 or 402 beside other guesses.

| Option for such a try | Result |
|---|---|
| Count every 4xx as a sign of load | Not built. One script's 48 malformed requests would stop the guesses of a whole cluster. |
| Stop all of the quota's guesses, and try again | Not built, for the same reason. |
| Stop the run's own guesses, let them end, and try once more | Chosen. A true 400 costs one more request and at most one call's wait. 404 and 410 are exempt, since crawlers meet them all the time. |

## Streams

Keeping a streamed guess from the script hides its failure, and the gateway kept it for as long as its head start. A script that allowed 1.5 s
for a first token then waited 3 s or more, and took its fallback. The two rules conflict, since what the script has read cannot be taken back.

| Option | Why not |
|---|---|
| Hold the script's timers meanwhile | A script that reads the clock still sees the wait. |
| Ask again whenever a stream has not ended | The longest stream so far never has, so a loop would lose much of its overlap. |
| Hand it over at once | Guesses that began together fail together, within milliseconds of the script's reaching them. |
| Keep all streams back while the provider is under strain, as before | One 429 then delayed every first byte. |

A guess is now kept for its own time to a first byte, or 0.25 s. That floor is the one case in which a calm run waits longer than under Python, and only
at a server that begins sooner than any model does. After one of the run's streams has broken, the others are kept for longer: late is better than cut.
A stream that is cut silently after its start has been read parks the run. A loud error does not, since SDKs raise it, and scripts retry.

A model that tested this cut streams late at a server with too many. The script's own first stream, and any cut with an unknown reason or with none, still
gave half an answer with exit code 0, in five dialects. To park at every odd ending would stop each run at a server that always ends so. So the run's other
streams decide, and if all were cut together, one goes again alone. A malformed tool call is the model's own slip, and never parks.

The same tests found errors with status 200 and no `error` field that were kept, such as `{"code": 429}` and `"choices": null`. They also found successes that were
asked twice, since any `status` in a Responses answer counted, its metadata's too. A chat answer whose `finish_reason` is null is still asked twice: it may be half of one.

A stream of a lookup may echo the shadow's tracing id at any point, so an unfinished one that has such an id is asked for again.

| Script | Python | Before | After |
|---|---|---|---|
| 16 calls at a server that cuts answers beyond 4 at once | 16 whole, 9.7 s | 4 whole | 16 whole, 5.4 s |
| The same with 402 | 9.7 s | exit 1 | 4.6 s |
| Three streams under a watchdog | 14.5 s | "stalled" | right, 8.6 s |

Times are single runs on a loaded machine.

## The statuses that count

Only a whole success is kept. Anything else is asked again when the script reaches it. A whole success has status 200, 201, 203, 204,
206, 207, 301, 304, 307 or 308. A model's answer must also be complete, and have ended for a reason that the request itself
brings about, such as `stop` or `length`. Other JSON of up to 16 KiB must not report an error.

Once the script has read the start of a stream, it sees any error in the rest. If a stream stops short with no error while guesses are
about, the run parks, unless the server ends all its streams that way. Finding that out takes up to 30 s, once in a run.
