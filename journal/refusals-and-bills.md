# Refusals, pauses and the bill

A model that read providers' documents wrote mocks that behave as those say, and ran small agents against them. Six showed faults in
the gateway. No real provider was used.

| Mock | Before | After |
|---|---|---|
| An account runs out of credit in a loop | The error came after 66.5 s | 2.8 s; plain Python takes 4.8 s |
| An error in a stream quotes the word "capacity" | 80 billed tries, 343 s | 2 tries, 3.8 s |
| One model is refused for a day | Another key's call to another model waited 600 s | 1.8 s |
| A token bucket that states its reset | A side effect was refused | Nothing refused; guesses left 8,693 of 30,000 |
| A cached `system` prompt after `messages` | 7.8 times the input bill | 1.0 times |
| Answers of 20,000 reasoning tokens | 960,960 tokens wasted, against a limit of 120,040 | 40,040 |

## When a refusal is the script's

The first idea was to show a refusal whenever no guess is in flight. That is wrong for a limit by the minute with no headers: ten wrong
guesses end, and ten seconds later the needed call is refused, where plain Python succeeds. The old rule, any guess in the last minute,
is wrong the other way.

What matters is whether the provider has taken calls that plain Python would not have sent by now. `quota/surplus.py` counts those: a
guess that is unused, or one that was used while its run is still ahead. A guess that was used long ago only helps, since it leaves the
provider's window sooner. Codes settle the rest: an empty account or a day's limit is shown at once, and an overload can only be owed to
guesses beside it.

A 429 with no code, beside unused guesses, is still hidden for up to a minute. It cannot be told from a rate that they used up.

Limiting every pause to one key failed a test in which two keys share a server's limit, as an organisation's keys do. So guesses under
all keys still sit out a pause of up to ten seconds. One controller for each key and model was not built: a server's queue and its
slots are common to all of them.

## A refused side effect

Sending it again would break "at most once", whatever a 429 is supposed to mean. Showing it fails a script that plain Python would not
fail. So the run parks, if guesses may be the cause.
To make that rare, one refusal under an unknown limit ends the guessing for ten minutes under a key that side effects use.

A model that tested this gave one unrelated 429 to a side effect at its model's host. Such a run waited for an operator, though its SDK would have retried.

| Option | Result |
|---|---|
| Blame guesses only under the side effect's own key | Not built. Limits by account or by address would fail scripts again. |
| Read from the request whether its SDK retries | Not built. The openai package's headers give the try's number, and not how many are left. |
| Show the refusal, and park at anything but an equal request | Chosen. openai, boto3, urllib3's `Retry` and a hand-written loop all go on. |

The mark is saved with the refusal, so a resume is watched too. It reaches a script's own transport with the word that the part is saved, which
closed the case in which such a side effect just failed. A script that retries a whole `@tool` still parks: the tool's result would be saved, and replay skips it.

## What a guess counts for

By calculation, for a loop whose requests allow 32,000 tokens and whose answers have 300:

| Rule | Guesses in the first rounds | Fault |
|---|---|---|
| 256 tokens until an answer comes | 48 | Eight times the limit, if the answers are long |
| Always the request's limit | 2, 2, 2 | Almost no lookahead for any script with a generous `max_tokens` |
| The limit, then the average | 2, 48 | One short answer opens the gate |
| **The average, with one answer of the greatest length counted in** | 2, 9, about 30 | |

The last was built. In a test, 100 such calls take at most six rounds, against three with no limit stated. A request with no limit counts for
32,000 if it or its model's name asks for reasoning. A model that reasons under an unknown name, with no limit, still counts for 256
until its first answer. To assume more would slow every script that sets no limit, the twelve workloads among them.

## Figures after a fault

A guess that had ended was counted as waste when its attempt stopped, and never as used when the next attempt took it. Spans were saved
only when a later span came, so a gateway's death lost the last ones. A row of its own for each span would have doubled the store's
rows. The span now rides in the row of its result, and the next attempt copies it to the timeline if it is missing there.

## What it costs

`benchmarks/congestion.py --seeds 5` gives the same figures before and after. Parsing a request takes the gateway 14 µs more for a short
prompt, 45 µs for 8 KB and 230 µs for 60 KB, on a loaded machine.

The twelve workloads gave 4.55x before and 4.06x after, in one run each on three cores at a load average of 70. Two scripts made the gap,
and neither gap came back as this change's. `rag_eval` gave 1.8x, and then 7.4x and 7.6x alone. `screening` gave 4.3x to 5.8x in four runs of commits just
before these changes, and 4.3x to 6.9x in four just after.

## The rules for refusals and retries as shipped

lookahead slows or stops its guesses when a provider refuses calls, states a limit in its headers (`x-ratelimit-*`, `anthropic-ratelimit-*` or `RateLimit`), fails repeatedly or queues requests.
They return gradually, and what one gateway learns, all obey. A long pause covers only one API key and model. If side effects use
that key and model too, and no limit is stated, guesses stop for 10 minutes. With no declared quota, a gateway starts with at most 32 guesses.

| The call that fails | What the script sees |
|---|---|
| A guess | Nothing. The call is sent again, at the latest when it is needed. |
| A needed prefetchable or idempotent call, refused when guesses may be the cause | Nothing. It is sent again after `Retry-After`, for up to 10 minutes. |
| Such a call that fails or times out beside guesses | Only the last try. It gets one to three more, or up to 12 if the provider is under strain. |
| A needed prefetchable call with any other unsuccessful answer but 302, 303, 404 or 410, beside its run's guesses | Only one more try, which goes once those guesses have ended. |
| A refusal that no wait cures, such as an empty account, `x-should-retry: false` or a `Retry-After` of over 10 minutes | The refusal, at once. A side effect may then park, as below, if guesses may have used up the limit. |
| A call with no guesses about, one on the script's own transport, or a side effect | The failure, as under `python`, except as follows. |

Guesses may be the cause of a refusal if any run had one in flight to that quota or host, beside the call or within 2 s before it. For a `Retry-After` of over 10 s,
only the run's own and those with the same key and model count. For a rate limit, such guesses count for a minute.

If a side effect gets such a refusal, the script or its SDK may wait, log to standard error and send an equal request. Anything else
parks the run before it shows, and `settle --not-done` then sends the request again. A script that has a SQLite
database, a raw socket or a running child parks at once.
