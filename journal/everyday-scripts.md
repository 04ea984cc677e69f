# Ten everyday scripts, written blind

Do unmarked scripts get 90% of their best speed? **No: they get 79% locally and 76% on a cluster,** or 2.8x and 2.7x where
3.5x is possible, on busy cores. An earlier local pass got 68%. The other aims are met. The worst gets 1.5x, no model time is wasted, and every run equals Python's.

A model that had read only the README and the manual wrote the ten in `benchmarks/everyday/scripts`, and chose their marks, before any ran
under lookahead. Neither was changed afterwards. All have `models` and `fixed_models`, and seven have the marks for searches, commands
or SQL that are listed in `run.py`.

## Method

`benchmarks/everyday/run.py` makes the runs. Three scripts ask `lookahead sim`, and seven a seeded mock that can call tools. A model call takes 1 to 3 s,
a lookup 0.2 to 0.8 s and a webhook 0.1 s. PostgreSQL, Redis, SQLite, git and grep are real. Times are of whole commands, with start-up.
The cluster has two runners and three gateways, and is timed around `submit --wait`.
A run is *equal* if its output, exit code, webhooks in order, files, rows and Redis keys are Python's.

The *best* comes from a plain run's log. Each model call or lookup starts once the answers that it quotes are in, with every branch foreseen.
Start-up, local work, commands, statements and webhooks keep their order and their length.

Everything ran on five cores that other work kept full, at a load of about 100 on 32 cores. That slows shadows, and it also lengthens the best,
so the table has the lowest of three plain runs and of their bests. Shares over 100% are what is left of that noise, or a runner's warm imports.
Each cell has one run at `84a6f9a0`, and then one at `8e4b16bd`. Two runs cannot tell those commits apart, and an idle machine was not measured.

| Script | Python, s | Best, s | `run`: speedup | Share of best | Cluster: speedup | Share of best |
|---|---|---|---|---|---|---|
| `alert_investigator` | 22.6 | 7.2 | 1.52, 2.51 | 48%, 80% | 2.43, 2.43 | 77%, 77% |
| `blog_graph` | 47.0 | 13.8 | 3.20, 3.70 | 94%, 109% | 3.31, 3.56 | 97%, 105% |
| `kata_solver` | 37.5 | 12.2 | 2.53, 3.07 | 82%, 100% | 3.23, 2.76 | 105%, 90% |
| `lead_enrichment` | 44.9 | 12.8 | 2.51, 2.74 | 72%, 78% | 2.48, 2.34 | 71%, 67% |
| `release_notes` | 23.4 | 7.5 | 1.57, 2.75 | 50%, 88% | 1.67, 1.93 | 54%, 62% |
| `research_brief` | 27.2 | 11.6 | 2.27, 2.12 | 97%, 91% | 2.37, 2.50 | 101%, 106% |
| `sql_analyst` | 28.7 | 6.7 | 1.50, 1.49 | 35%, 35% | 1.62, 1.65 | 38%, 39% |
| `support_agent` | 37.2 | 11.9 | 2.42, 2.37 | 77%, 76% | 2.38, 2.35 | 76%, 75% |
| `ticket_triage` | 42.4 | 7.8 | 4.66, 4.56 | 86%, 84% | 4.99, 4.66 | 92%, 86% |
| `translate_strings` | 40.3 | 8.5 | 3.39, 3.80 | 71%, 80% | 3.91, 3.91 | 83%, 83% |
| Geometric mean | | 3.52x | 2.40, 2.79 | 68%, 79% | 2.68, 2.68 | 76%, 76% |

All 40 runs were equal, with 0% extra model time by the servers' logs.

## The misses

Causes come from the servers' logs, and from single runs of edited copies, which are not in the table.

| Script | Cause | Does `explain` name it? |
|---|---|---|
| `sql_analyst` | `sql peek` makes no copy of a query that goes through SQLAlchemy on psycopg 3, even a constant one or on one connection. So each second prompt runs in order. With psycopg alone, 11 of 15 calls start early in place of 6. | In part. It has the line, but prints the sandbox's "Operation not permitted" six times and advises `@tool`. It does not say that the mark missed. |
| `support_agent` | The models overlap, but each search is made again after the webhook before it, which takes the last 4 to 5 s. The promises require that, and the best does not. Without the webhook it takes 10.6 s in place of 14.6 s. `reads=` on the mark does not help. | In part. It names the side effect, but calls the searches `POST models`. It blames 2.7 s of a true chain on stored answers, and `store=False` gains nothing. |
| `lead_enrichment` | Searches are made again one by one, after each insert and webhook. Two model calls also start late. The writes are not the whole cause, since a copy without them was no faster. | No. It blames "a sleep, a poll or a lock", which the script does not have, and in one run gives 2.2 s as not known. |
| `release_notes` | In three runs of four, one or two of ten independent prompts started only when the script reached them. Early `git show`s are thrown away and made again. Why those prompts were missed was not found. Without its command marks it gets 1.0x. | No. It says that such a prompt "needed the result of an earlier call", that the shadow was still at work, or that `git show` had a server that refused it. Without the marks it advises `@tool`, and no command mark. |
| `translate_strings` | Each call lies behind a Redis lookup, so only six or seven of the 18 are under way at once. | Yes: an undecided branch. |
| `alert_investigator` | Each step starts 0.3 to 0.6 s after the answer that it needs. In the run at 48%, the last item's calls ran in order while the shadow was at work on full cores. | Yes. |
| `ticket_triage` | Second calls start up to about a second after their answers, and the runtime's start and end take the rest. | It shows the waits, but advises a memo for each item, which does not apply. |

For `support_agent` and `lead_enrichment`, `explain` also reported a webhook that waited because "lookahead slows down after a refusal". The server refused nothing.

Most of these were mended afterwards. That webhook had waited for early lookups to leave its server. A line's late tools are all named, a command has no server, and the mark that misses SQLAlchemy is named once.
Stored answers and memos are not blamed where the line's other calls started early. The "sleep" of `lead_enrichment` was the wait for its database. A prompt that quotes a search's result is still not seen as a chain, and
`explain` knows no cause for 5 s of `support_agent`.

## A killed runner

Each script was submitted once more at each commit. Its runner's process group got SIGKILL at a random moment among its calls, and was started again a second later.
Of the 20 runs, 19 finished equal with no help, at 1.1x to 3.9x of Python's speed. The other was killed inside a command of `kata_solver`'s, and parked, as
promised. After `settle --not-done` its output and files were Python's. No side effect was lost or repeated.

A kill costs the early answers that the script had not yet reached: they are asked again, for 0% to 119% extra model time, and the stored ones are deleted.
In each of its two resumes, `support_agent` sent one search seven or more times. The known issues said that a lookup is sent up to three times.
Three was never a bound. A lookup's key names the last write before it, so each side effect that the shadow did not foresee drops the early copies, and the next pass sends new ones.
A resume adds a round. Local runs of that script sent a search up to 4 times with no kill, and 5, 6 and 5 times with one. Only the limit on waste bounds this. It stays open, with a test.
