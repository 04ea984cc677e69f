# Blaming guesses only on evidence

One cut stream parked a run, even under a declared quota that was kept, since any guess beside a failure was blamed for it. On a full fleet some guess always is.
The same haste cost speed: a few stray refusals, a request that always fails, or a minute's outage each kept guesses away for long.

## Failures that cannot be hidden

`quota/evidence.py` keeps how the last 256 streams, and side effects, ended, and among how many guesses. A failure is blamed if a fifth of the calls in such a crowd failed, and far fewer in a small one.

| Option | Why not |
|---|---|
| Blame whenever the controller is not calm | It stays so for a minute after four failures among neighbours, which a large fleet meets by chance. Reasoned only. |
| Blame a failure in a larger crowd than any success has had | The neighbours that survive a burst had the same crowd, and a busy fleet sets records by chance. Reasoned only. |
| Never blame under a declared quota | A quota can be declared too high. Three failures that are common overrule it. |

With a crowd that wanders between 1 and 60, none of the failures at a rate of 1% was blamed under a quota, in 20,000 calls. Over 97% of those above a hard limit were. At a rate of 50% that owed nothing to load, 20% were.

A stream that breaks loudly while its neighbours succeed is the script's to handle, with or without a quota. That is wrong at a server that cuts exactly one stream too many, and the README says so.
A silent cut is worse to get wrong, so without a quota one in a small sample is enough.

A cluster asks again for a blamed stream by replaying the run, as after a lost node. A local run parks, since its replay would print again.

`lookahead bench --rate 1500 --seconds 60 --scale 0.25 --work 0 --failure-rate 0.01 --cut-rate 0.01`, on three busy cores, made 1,975 needed calls in 21 runs that filled 72% of the quota. None parked, resumed or was wrong.
Nor did any of 31 runs with 2,957 calls at `--rate 3000 --seconds 50 --scale 0.15 --seed 1`. No larger load was run.

## Refusals that show no limit

Times are single runs of loops against a mock whose model takes 1 s.

| Case | Before | Change | After | Best |
|---|---|---|---|---|
| 5 of 40 calls are refused once, for 0.2 s | 12.8 s | Calm returns if eight later calls were taken at that level | 14 to 18 s | |
| | | A lone run also tries once whether a brief refusal was a limit | 5.3 s | 4.5 s |
| 4 of 16 lookups always get 502 | 11.9 s | A repeat of a request's own failure is no news, and earns only the try alone | 4.2 s | 2.8 s |
| 96 lookups behind webhooks | 16.2 s | An early copy counts as a hit when the script makes that lookup | 6.3 s | 5.1 s |

The first rule for refusals did nothing for a real script, and passed on the virtual clock. A real shadow finds its calls one by one, so the refusal stops the burst before any later call can show it to be stray.
The rule stays for fleets, where calls follow each other closely. The 502 keeps its try alone, since a full server also fails the same request twice while its neighbours succeed.

An outage looks like a used-up limit by the minute that names no time. So guesses return at once after the first, and feel their way back if another follows within five minutes.
In `benchmarks/stress/provider.py 429`, no guess had started in the 80 s after a minute of refusals. The quota is now full again after 11 s.

## Seats among many quotas

Each run took a seat in every quota, so with 50 quotas no slot was left for a guess. Taking a seat only at a run's first call would let that call wait behind guesses.
So among more than three quotas, a run starts with seats in those that a fifth of its program's runs have used, and the reserve for new runs covers the rest.

| `benchmarks/stress/many_quotas.py`, single runs | A median run under 50 quotas; it takes 8.9 s under one |
|---|---|
| A seat in every quota | 40.8 s |
| A seat only from the first call | 10.0 s |
| Seats by program, counting its runs from the first that came to that quota | 18.5 s, since each first use seated the next few runs |
| **Seats by program, counting all its runs** | **9.6 s** |

## What a model that had not written it found

On a real cluster, a stream that was cut with no error reached the script in 2 of 4 runs in which its four neighbours were cut too. The run exited with 0. A call's crowd was counted only when something was
heard of it. A guess that left first, came in one piece and ended last had a crowd of 1, so failures seemed as common in small crowds as in large ones. A virtual clock showed the same.
The provider's account now keeps its peaks, and a crowd is the true most. The real cluster was not tried again after that.

`lookahead bench` with 1% of streams cut and 1% of calls failing, at 3,000 runs an hour, had no park and no wrong run: 54 runs under 50 slots, and 36 with no quota. Its three cores were
overloaded, so at most 46 model calls were in flight, and its times say nothing.

A server that misbehaves at random parked a run at a side effect's bare failure beside copies of lookups. Failures now have to be under 1% likely at the rate of a small crowd. A first such failure beside lookups that outlast the wait still parks.
