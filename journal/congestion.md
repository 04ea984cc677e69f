# Guesses at a real provider

Promise 4 held at our own gate, against a simulator whose limit was the declared one. A provider that fell from 48 slots to
12 killed six chains of six with `RateLimitError`, and refused 93% of all requests. A script that raised at its first answer was
billed for 1.29 million tokens instead of 5,000. Unless a figure says otherwise, it is from `benchmarks/congestion.py` or
`benchmarks/calm_costs.py`, on a virtual clock. docs/quota.md has today's results.

## The controller

TCP's rule, to halve and then add one each round, is the obvious one. It assumes that a loss is cheap. Here a loss that
lands on a chain costs it a `Retry-After`, which is all of its 5% if it lasts 20 s, and halving from 48 to 12 takes two losses.
So the first refusal has to be the last, which was reasoned and not measured:

- A refusal at a level that the provider had carried before says nothing about the new limit, so guesses start again from none.
  A refusal on the way up shows the limit, so they start just below it. That keeps a lone batch at 10.3x on 12 slots.
- Care is spent only on *exposed* runs, which have no gain to pay with. Runs that have gained wait out the pause.
- Guesses in flight are hung up on. On a real cluster the provider's count fell from 39 to 7 within 50 ms of the change.

What went wrong on the way, in seeds whose slowest chain was over 5% late, or as its median time over plain:

| Fault | Change | Before | After |
|---|---|---|---|
| The window widened when a call ended, which is just when a chain's slot is free for a moment. The probe took it, and the chain was refused. | Widen only when no exposed run is between calls. | 1.047 | 1.010 |
| The first fan-out of 200 used up a whole window before any header had come. | At most 32 guesses to an unknown provider, or 16 beside exposed runs. | 1.50 | 1.05 |
| Requests that are sent together arrive in any order, so the 30th could report 59 of 60 left. And the forecast left out the batch's own needed calls. | Count a reading from the start of its burst, and forecast for every seat. | worst 1.55 | worst 1.10 |
| A run's exposure lapsed while it sat out a refusal, so guesses came back at full speed and cost it a second window. | It lasts through the pause. | 1.39 to 1.53 | 1.17 to 1.21 |
| One hidden try after 503 was too few: a script saw one refusal in 20 seeds. | Three tries. | 1 | 0 in 40 |
| Each refusal doubled the time of a step, and nothing undid that. A cluster still used 12 slots a minute after the provider had 48 again. | Each step beyond the last refusal halves it. | | |

The first two changes were measured together, each on the case that it was made for.

**What is left.** The first request after a limit shrinks is refused, whoever sent it. In 3 of 20 seeds, and in 3 of 5 runs of the
real cluster, a chain of 20 s was hit, and ended up to 6% late. Sending it again before `Retry-After` would
mend that, and the provider has asked us not to. A limit over a window, with no headers, cannot be seen before it is used up.

One failure of 503 is no refusal: at a failure rate of 5%, four of eight in a row happen once in 5,000 calls, and batches
kept their 55x.

## Failures inside a stream

A guess that the script has reached used to be passed on at once, so an overload error at its end was the script's. Holding
every stream to its end would hang a script that reads only the start of one. A guess has a head start, though, and can be held for
that long at no cost against a plain run.

## What the rules cost on a calm provider

Geometric mean of the speedup, for two seeds, with needed calls filling 80% of 300 slots. The first half of the scripts warm up.

| | Prompts of 2,000 tokens | Of 15,000 | Of 15,000, with no warm-up |
|---|---|---|---|
| Every rule | 3.75, 4.48 | 3.75, 4.44 | 3.84, 4.15 |
| Without the controller, or the budget of bytes | the same | the same | the same |
| Without the allowance of tokens | 3.75, 4.48 | 3.75, 4.48 | 3.93, 4.36 |
| Without the reserve | 3.81, 4.62 | 3.81, 4.62 | 3.87, 4.27 |
| Without fair shares | 3.74, 4.47 | 3.74, 4.43 | 3.83, 4.15 |
| With no rule | 3.80, 4.60 | 3.80, 4.60 | 3.97, 4.42 |
| Every rule, but proven code starts no wider | 3.49, 4.16 | 3.11, 3.62 | 3.23, 3.52 |

The allowance is affordable only because proven code starts wider. A real run of 100 calls of 15,000 tokens and 2 s took 9.2 s
the first time, and 3.6 s the second. We expected fair shares to cost something, since they put a program's turn before the odds; they gain 0.3%.

The twelve workloads under `lookahead run`, at a quarter of real time, gave 5.33x, 5.30x and 5.41x with every rule, and 5.28x, 5.51x, 5.20x with none. The runs
alternated, at load averages of 15 to 47, and all were right. Their prompts are short, and a local run has no reserve.

## A reserve, or hanging up and learning

Eight newcomers of three calls of 0.5 s meet 40 slots that a cancelled run's guesses hold for 30 s. The rival
(hang-up-and-learn.patch) keeps no reserve. It hangs up on a guess for each newcomer, and stops for good if a refusal follows.

| The slowest newcomer, for 8 and for 16 | Neither | Reserve | Rival |
|---|---|---|---|
| The server frees the slot | 12.3 s, 24.6 s | 1.5 s, 3.1 s | 1.6 s, 1.6 s |
| It works on, and refuses more | the same | 1.5 s, 3.1 s | 15.7 s, 27.8 s, with 62 and 279 refusals |
| It works on, and takes more | the same | 1.5 s, 3.1 s | 1.6 s, with 47 and 55 calls on a quota of 40 |

The rival wins only where `--cancellable` would have been true, and it breaks the quota without ever learning so. The reserve stays.
Each gateway keeps a part of it. At first a newcomer could starve at one gateway while another kept its own part free; now a
waiting run goes before any gateway's reserve.

## Bytes

A hundred early results of 3 MB took a gateway from 92 MB to 957 MB, since all were read, copied and queued for the store at once.
A budget at launch cannot stop that, because no size is known at the first fan-out. Dropping a result that is too large would pay for it twice. So the
gateway stops reading, and two lanes bound memory, CPU and the store together: 294 MB, and 144 MB in a later run. A chain beside it
went from 6.3 s to 6.4 s, and in the later run, at a load average of 60, from 7.4 s to 8.2 s.

## Reports

Against the simulator's log, `explain` was within a point on extra time, except where a server worked on after a hang-up: 10% against
36%. Such a call now counts for the mean of the longer calls of its tool, and the report gives both figures. Tokens were within
2% of the bill in nine runs, and exact in four.

## Hedging

hedging.patch sends a second copy of a call at temperature 0 that has been silent for longer than 95% of calls, on idle quota.
Speedup of chains of 40 calls, and the extra calls; a stall adds 20 s before the first token:

| Latency | Whole answers | Streams |
|---|---|---|
| Drawn afresh for each copy | 1.03x, +8% | |
| Follows the length | 1.00x, +7% | 1.00x, +5% |
| The same, and 1% of calls stall | 1.00x, +7% | 1.02x, +5% |
| The same, and 5% stall | 1.01x, +8% | 1.11x, +6% |

Hedging after 80% gave at most 1.02x with 1% of stalls, for 20% more calls. It pays only for streams from a provider that stalls often, so it was not kept.

## The published figures

`python benchmarks/congestion.py` runs real gateway sessions against a model of a provider, on a virtual clock, with 20
seeds. Chains of 20 calls of about 1 s run beside batch scripts of 200. No script saw a refusal, and no request came
back before its `Retry-After`. One `Retry-After` is 1 s, or 5% of such a chain.

| The provider | Slowest chain over its time in order: median, worst | Batches' speedup | Refused |
|---|---|---|---|
| Shrinks from 48 slots to 12, with 48 declared | 1.06, 1.11 | 3.2x | 1.2% |
| The same, with nothing declared | 1.05, 1.06 | 3.0x | 1.5% |
| The same, declared, and ignores hang-ups | 1.06, 1.11 | 3.2x | 1.2% |
| Shrinks to 12 requests a second | 1.01, 1.05 | 3.6x | 1.8% |
| Has 12 slots, for one batch alone | | 10.3x | 9.9% |
| Takes 60 requests in 10 s, and says so in headers | 1.05, 1.10 | 3.4x | 0.5% |
| The same, with no headers | 1.44, 1.56 | 2.5x | 9.8% |

`python benchmarks/calm_costs.py` switches each rule off in turn, where the provider is calm and needed calls fill 80% of 300
slots. Together the rules cost 1.4% to 3.4% of the speedup, nearly all of it the reserve. A script with prompts of 15,000
tokens loses 17% more on its first run, until it has ended well once.

`python benchmarks/batch_tail.py` runs a batch that needs all of 200 slots for ten minutes, on a virtual clock. It takes 1.02 to 1.05
times that floor, against 1.08 to 1.45 in order. If the runners hold only 60 scripts it takes 1.10 to 1.15, against 3.7.

`python benchmarks/quota_pressure.py` runs sessions against `lookahead sim` in real time. Needed calls fill 80% of the
quota, and all calls want 2.8 times it. One run each, on a 32-core AMD EPYC at a load average of 20 to 45:

| Limit | Median speedup | Worst chain | Needed calls and new runs that waited | Refused |
|---|---|---|---|---|
| 200 slots, cancellable | 1.88x | 0.94x | one, for 0.23 s | 0 |
| 200 slots, not cancellable | 1.83x | 0.94x | none | 0 |
| Requests a minute (`--limit requests --slots 60 --seconds 130`) | 1.00x | 0.98x | none | 0 |

[The journal](quota.md) compares other policies, such as first come, first served, which gave 0.14x.

## The rules in detail at `a2847cd`

Each quota, and each host that has none, has a congestion controller. What one gateway learns, all obey.

| The provider | Guesses |
|---|---|
| Refuses a call: 402, 423, 429, 529, an error with `Retry-After`, or one whose code tells of a rate or an overload, also inside a stream | Stop until `Retry-After` has passed, or for about a second. They then return in steps: from just under the limit that the refusal showed, or from none if the limit has shrunk. Under a key and model that side effects use too, with no stated limit, they stop for 10 minutes. |
| Fails 4 of 8 calls in a row with 408, 502, 503, 504, a broken connection or another error inside a stream | The same. |
| States a limit in headers (`x-ratelimit-*`, `anthropic-ratelimit-*`, `RateLimit`) | Leave a quarter of it, or what the live scripts need before it resets. Each key and model has its own. What was sent after a reading is paid back only at the pace at which the limit refills. |
| Times out a call beside guesses, or is seen to queue calls | Are limited to fewer than it works on at once, for one to five minutes. |
| Has no declared quota, in a cluster | Start with 32 at a gateway. Beside a run that has gained nothing yet, they start with 16, and triple with each round of answers. |

A run that has gained too little from lookahead to sit out a refusal is protected further. While one is about, guesses in
flight that no longer fit are hung up on, unless their quota drains them, and each step takes four times as long as a call or the
last `Retry-After`. Runs that have gained wait out the pause instead.

| A call that fails | The script sees |
|---|---|
| A guess, in any of those ways, or with 401, 403, 409, 424, 425 or any 5xx | Nothing. It goes again after 0.05, 0.4, 2 and 8 s, and afresh when it is needed. One that timed out goes again only when needed. |
| A guess that is no [whole success](../docs/quota.md#what-is-kept-from-a-guess) in any other way | Nothing. It goes again when it is needed. |
| A prefetchable needed call or an idempotent side effect, refused while guesses may be the cause | Nothing. It goes again after `Retry-After`, for up to 10 minutes. |
| The same, failing or timing out beside guesses | Only the last try. It gets one more, three after 503, or up to 12 if the provider is under strain, until one has had no guess beside it or in the 2 s before. If it timed out in a queue, guesses end first. |
| A prefetchable needed call that gets any other answer but a success, 302, 303, 404 or 410, beside its run's guesses | Only one more try, which goes once those guesses have ended. |
| Any other side effect, refused while guesses may be the cause | The refusal, [only to retry it](../docs/quota.md#failures-beside-guesses). A side effect waits out a pause that guesses may have caused before it is sent. |
| A side effect that fails otherwise, or a prefetchable call on the script's own transport | The failure, since it is never sent again. |
| A needed call, with a refusal that no wait cures | The refusal, at once. That is an empty account, a spend limit, a day's limit, a request that is larger than the limit, `x-should-retry: false`, or a `Retry-After` of over 10 minutes. |
| Any call, with no guesses about | The failure, as under `python`. |

Guesses may be the cause of a refusal if one was in flight beside the call, or in the 2 s before. For a limit on a rate, so may those that the
provider took in the last minute and that plain Python would not have sent by now. Only the run's own count, and those with the same key and model.
An error is judged by its status, headers and codes, and never by what it quotes.

A pause covers one API key and model. For a request that asks no model, one of over a minute covers only its route. A pause of up to 2 s holds back all
calls to that host or quota, and one of up to 10 s all guesses.
A run's side effects to one host or quota keep their order through a pause: each waits until the one before has its answer, or the head start
that the script gave it. A refused one is not sent again once a later one has gone.

Of the guesses whose prompts share their first 4 KB, or a new 8 KB, 16 KB and so on, one goes ahead and the rest follow its first answer, so that they
hit the prompt cache. A prompt is its tools, its system prompt and its conversation, in that order. This applies to `https` hosts, and to requests
with `cache_control`, `cachePoint` or `prompt_cache_key`. `explain` names the early calls that missed the cache all the same.
