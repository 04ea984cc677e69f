# Counting rates as providers do

## The problem

Models that tested a fleet and mock providers found three faults under a limit by the minute.

- `max_tokens` stayed charged after an answer had stated its usage. Anthropic counts neither that nor cached input, so a chain of
  6.5 s took 68 s under a limit of which it used 0.1%.
- A right guess counted twice, as a guess and in the forecast of needed calls. So lookahead stopped when a rate was half needed.
- A quota could change only with a restart, and could not name a model or a key.

## The limits

Ten independent calls of 2 s take 2 s at best. A batch that needs `T` of a bucket of `N` a minute takes at least `60 (T - N) / N`
seconds and one call, since the bucket starts full. That is the *floor* below: about 9.1 minutes for 10.1 minutes' worth.

## Half a rate

Ten such runs a second under 12,000 requests a minute, on real gateways with stand-in runners. One run before and the worse of two after, on three cores of a shared machine.

| Gateways | Before: median, p99 | After |
|---|---|---|
| 3 | 4.9 s, 10.2 s | 2.1 s, 2.2 s |
| 16 | 9.2 s, 20.3 s | 2.2 s, 2.8 s |

Two changes did that, and they were not timed apart. A used guess counts once. And a gateway asks for the share that its forecast
needs, while the rest is divided evenly. It was divided by each moment's count of scripts, which lookahead keeps between 0 and 4.

## A batch

`benchmarks/rate_limits.py`, as time over the floor. It runs on a virtual clock, and no call was refused in any row.

| Bound by | Before, 3 gateways | After, 1 | After, 3 |
|---|---|---|---|
| Tokens, calls of 2 to 8 s | 6.60 | 1.044 | 1.050 |
| The same, with a cached system prompt | 15.6 | 1.043 | 1.043 |
| Output tokens | | 1.046 | 1.052 |
| Requests | 1.12 | 1.044 | 1.051 |
| Tokens, calls of 10 to 30 s | 6.54 | 1.08 | 1.11 |
| Tokens, with no headers | | 1.16 | 1.17 |

On 16 gateways the first row is 1.07 and the third 1.08. Each change by itself, found by taking it out on one gateway:

| Without | Tokens | Cached | Slow calls |
|---|---|---|---|
| Leaving `max_tokens` out once usage is stated | 6.29 | | |
| Buckets (the row with no headers) | 1.16 | | |
| Estimates that learn | 1.07 | 1.36 | 2.16 |
| Lookahead in the tail (`--shape chain`) | 1.07 | | |

What is left is mostly the tail. Guesses leave a quarter of a stated limit alone, which is 15 s, and the last calls must still end.
With slow calls the start loses up to 9 s too, since the first calls of a kind count in full until they end.

## What failed

- **Shares by starvation.** A gateway whose call had waited for 1 s asked for the whole rate, and the first in line got its lump on top of
  its part. Shares swung at each beat, a quarter of the rate was in no gateway's size, and slow calls took 1.14 to 1.18. Now a
  gateway asks for the pace at which it could go, and only a large call has a lump.
- **Counting a used guess once, always.** Beside one wide loop of right guesses, 71 calls of a new thread pool waited for up to 15 s, where
  none had before. With few runs the forecast goes by seats and holds no used guesses, so they had never counted twice there.
- **Holding a new run until unused guesses leave room, in a bucket.** As the load rose from 30% to 80%, there were 61 waits of up to 5 s for
  room that had long refilled. The rule now counts the next minute's refill.

In eight such rises, each with and without headers, waits of over 1 s went from 104 to 1. That one grew from 1.9 s to 3.0 s.

## Choices

- **`rpm` and `tpm` stay windows until headers show a bucket.** A bucket lets twice its size through in its first minute, and a provider
  with a window would refuse that. The price is the last row of the batch.
- **An estimate is held whole until its call ends.** If it were paid off meanwhile, its correction would come off other calls' debts.
- **An idle gateway keeps the share that pays its debt within a minute.** If the share shrank with the debt, the debt would only decay, and a
  call that needs the whole limit would wait for many minutes.
- **Quotas for models or keys may not overlap.** Each then has its own queue, so a spent model holds up no other. To count a
  call against both would need a queue for each within one state machine. That was not built. At first such a quota copied its base's limits,
  so `model=16` beside `model[x]=600rpm` let 32 calls go at once. Such a pair is now refused, and `model[other]` names the rest.
- **A change lives in the store and in the file, with a revision.** With the store alone, later edits of `cluster.toml` would do nothing. With the
  file alone, a restart on another machine would undo it.

## What a model that had not written this broke

On the virtual clock, with 40 chains at one gateway:

| Load | Refused, and seen by scripts: before | After |
|---|---|---|
| 200 answers of 20 tokens, then 80 of nearly 4,000, under 40,000 output tokens a minute | 144, 115 | 91, 0 |
| The provider loses a cached prompt of 20,000 tokens early, under 100,000 input tokens | 182, 182 | 106, 0 |
| The same cache expires after its five minutes | 0, 0 | 0, 0 |
| One provider states a large bucket, and another under the same 60 requests has a window and no headers | 61, 61 | 0, 0 |

Only counting every call in full rules the first two out, and that is the row "Estimates that learn" above: up to twice the time. So estimates
stay for calls that a gateway can send again, and their refusals are hidden. Side effects count in full. The fall in refusals comes with forgetting a
kind's history at an answer of three times its largest. For the last row, a bucket is believed only if every answer states one of about the declared size.

`cluster quota` saved a change before it had checked it. A size of 20 digits ended all three gateways, and a malformed name after
`--cancellable` made every later change fail. The file's checks now come first.

## Calls in flight count in full again

Hiding refusals did not stop a declared rate from being overdrawn, which 0.3.0 never did, and a side effect beside such calls could be refused. So only
forecasts now go by what was learned. Stated usage still replaces the charge as a call ends, which was most of the gain.
[A patch](quiet-seats-and-learned-charges.patch) has the old code. Time over the floor, on the virtual clock, with no call refused:

| Bound by tokens | 0.3.0, 3 gateways | Learned charges: 1, 3 | In full: 1, 3 |
|---|---|---|---|
| Calls of 2 to 8 s | 6.60 | 1.04, 1.05 | 1.07, 1.08 |
| With a cached system prompt | 15.6 | 1.04, 1.04 | 1.34, 1.53 |
| With no headers | | 1.16, 1.17 | 1.59, 1.62 |
| Calls of 10 to 30 s | 6.54 | 1.08, 1.11 | 2.16, 2.18 |

The limit is that the calls in flight must fit at their largest, and these ask for 4,000 tokens and use 300. For the same reason a chain waits once it is
within one largest call of the limit: 20 calls that could each count 46,000 took 65 s under 100,000 a minute, and take under 25 s under 120,000.

A model that had not written this compared about 260 cases with 0.3.0, at one gateway on the virtual clock. That chain took 1,160 s there. No case lost over 3% to a rate. Those with
`max_tokens` of 16,000 and room to spare take two rounds of calls in place of one, but they do so with no rate too.

## What a request counts for

Until its real usage is known, a request counts for a third of its text's bytes, 1,600 tokens for each image, and `max_tokens` times `n`.
So a needlessly high `max_tokens` slows a batch. Without one, it counts for the longest of the last 64 such answers, and none is guessed before
the first answer. Cached input is free on Anthropic's routes. On others, `tpm` counts at least the text and `max_tokens`.

Cancelling a call refunds nothing, so guesses take at most three quarters of a limit, never take its last tenth, and leave room for the expected demand.
