# Loops that write

## The problem

Twelve loops each made 20 model calls, with an unmarked side effect in every round. One call takes 7.5 s, so 4.2x is the limit. Five got that,
and seven got 1.0x to 1.2x. Figures here are from one or two runs on four cores of a busy, shared machine. Output and writes were compared with Python's.

| Loop | Before | After | The one change that did it |
|---|---|---|---|
| A POST in a retry loop | 1.00x | 4.14x | A status carries a hope |
| `if run(...).returncode != 0: break` | 1.20x | 4.24x | The same |
| SQLAlchemy, with a commit in each round | 1.00x | 3.96x | A commit stops before it touches the session |
| A loop over a psycopg cursor | 1.0x (an earlier measurement) | 4.23x | The shadow is given the rows that are left |
| SELECT, model, UPDATE | 1.0x (the same) | 4.17x | `--prefetch 'sql peek'` |
| GET, model, POST | 0.99x | 3.59x | `--prefetch 'GET * peek'` |
| The same with `GET *`, and an id in each answer | 1.28x, 60% extra | 3.03x, none | A copy is judged by the calls that follow it |
| Twelve agents that query 400,000 rows of SQLite | 18.5 s | 9.1 s, of 8.1 s at best | Sorts in memory, and slow queries' rows kept; not timed apart |
| A command's output goes into the prompt | 0.99x | not changed | |

## A status carries a hope

A pass never sees a side effect's outcome, so each check halved the worlds, and each back-off put a sleep before the next item.

- A prototype matched the text of the test. That misses a status in a variable, a helper's verdict and `HTTPStatus.OK`.
- Our first plan was to mark the value of a side effect. But a POST whose body has not arrived is never run, so the pass does not know that it is one.
- Making the value known, as 200, would let a guess get into a prompt.
- Chosen: the unknown carries the value that it has on success, through arithmetic, comparisons and helpers. Only a test that leaves a loop or a function,
  or that sleeps, goes by it. Other branches keep their odds, since `grep` and test suites fail all the time.

Two things went wrong. A loop over marked pages that ends at a 404 sent 40 GETs for 3, so a lookup's own status has no hope. And three of seven further
loops, written afterwards, still got under 1.4x: `if response:`, `reply.get("ok")` and `process.wait()`. They now get 2.7x to 2.8x, about their limit.
The names that carry a hope are still a list.

## Commits

SQLAlchemy's failed commit rolls back and expires every object. A commit that does nothing, as in the prototype, would have
`while row := query(done=False).first()` ask about one row for ever, and put `None` in prompts for new keys. So a query that needs a flush is unknown,
and so is a new object. peewee needed nothing.

## Peeking

The real thread treats a peeked read as unmarked, so nothing about its record or order changes. The risks are all in the copy. A URL that the script
has read already gets none, or a loop on `/next` would waste a call in each round. A connection with a `SET` gets none, since another role's rows could
go into a prompt. Each query takes a connection, so four go at once. psycopg 2, and queries that an ORM sends to PostgreSQL, are not peeked at.

## Not done

- Route marks do not reach child interpreters. Starting the child as a run of its own would give it its own quota and record, and a park would look like a failed command.
- A search with a memo made 8 extra calls on 48. We had blamed the memo, but `explain` puts them all on the line after `max`, whose winner is guessed once two of three scores are in.
