# Details that left the user's pages

[The first cut](the-manual.md) left the twelve pages for users at 17,900 words, and a newcomer had to read thresholds and rare cases to find the rule.
The second cut gives each topic its rule, an example and what the user does about it. That made about 11,000 words. The promises kept every clause, and gained headings.

| Kind of text | Where it went |
|---|---|
| What an option does, and its default | The command's `--help` |
| A rare reason for a park, or the thirteen kinds of doubt | Nowhere, since each park explains itself and names its remedy |
| A case that only loses overlap | `explain`, which names it at its line, or the list below |
| What can change a result, and the limits that an ordinary script meets | They stayed. |
| The thresholds of heuristics, and rarer limits | The list below. They are those of `9e71088f`, which has the longer pages. |

Merging the table of what a lookup waits for into one sentence was rejected, since the first promise is defined by its rows.

## Marks and waits

- A call that is given an iterator or a file counts as touching everything. In a task that a tool is not yet waiting for, its mark covers only GETs, HEADs and prompts.
- A closed function may use other closed functions, pure standard modules, and connections from `socket`, `grpc`, `psycopg`, `pymongo`, `pymysql` or `redis`. Only `socket` is tested. One that connects may not catch exceptions.
- A command mark covers no call with an open file or an option such as `user`. An MCP mark covers none with the script's callbacks, and a gRPC mark none with `credentials=`.
- An early command is also left to the script if it locks a file, reads the script's input, signals a process or leaves one running.
- Rehearsals stop if their output keeps differing from the real one. Each rehearsed command runs at least twice.
- A write may have started a job, so a read of it also waits for any sleep, earlier read or 20 ms of local work in between. A `reads` that names a folder of over 1,000 entries runs in order.
- A file's time of access shows that nobody reads it, on a local disk and for a server that the script's user may inspect. New, renamed and removed files always count.
- A command carries a model's key in its line, its input, a script that its line names, a variable that one of those names, or one that `env=` adds.
- After anything that may have changed a model, a command that sleeps or polls is not harmless. One command that is not harmless ends tracing for the run. Tracing costs 40 to 100 µs a system call, and gives up after 0.25 to 2 s. Up to eight idle processes are followed.

## Requests

- A follow-up by `previous_response_id` is a side effect, unless this run made its parent by a harmless request. So are `background` and Ollama's `keep_alive`.
- An early response must match in `User-Agent`, `Accept-Encoding`, `X-Stainless-*`, `baggage`, TLS settings and roughly the read timeout. A resume compares none of those. Neither compares retry counts, multipart boundaries or a load balancer's cookies.
- A resume compares a `?key=` or `X-Page-Token` whose value is no known secret. An early answer that repeats a tracing id is asked again, and a model's stream that does so after its start parks.
- The script's own transport also sends a request with a local address, a pinned fingerprint or a folder of roots, or under an audit hook other than filelock's. So it does on a cluster if the address means the runner's machine.
- aiohttp 3.12 to 3.x, httpcore 0.17.3 to 1.x and urllib3 1.26 to 2.x are hooked. Any other version counts as a client on raw sockets.
- Peeking copies no read that is repeated, paced by sleeps or inside a tool. Early calls under uvloop are untested.

## The shadow and local work

- The window is 256 calls at first. A pass runs at niceness 10 for up to 4 s. Forks may take 0.15 s, 2% of the run's time and a quarter of the time saved. Up to 16 processes do local work.
- Adopted work must be defined at the top of a module or class, and go under 800 calls deep, with no debugger or profiler. Its value may hold no set, error, NaN, part of a library's object, or arrays that share memory.
- A script with other threads or a signal handler does not wait for unmarked work. With `CAP_SYS_NICE` or `RLIMIT_NICE`, a waiting script lends the work its priority.

## Quotas

- The reserve for new runs is 8 of 40 slots and 206 of 5,000, and half that if the quota is cancellable. An idle tool gives way to its script's other calls, after 30 s with a socket open, and up to 10 minutes with a command. A slot rests for ten timeouts after a timeout.
- A quota that is added to a running cluster binds, in a script that has started, only the requests that a node sends for it.
- `itpm` and `otpm` are buckets, and `rpm` and `tpm` hold over any 61 s. A request counts for a third of its bytes, 1,600 tokens an image, and `max_tokens` times `n`. One that is larger than the limit goes alone. Cached input is free only on Anthropic's routes.
- Guesses take at most three quarters of a rate, and never its last tenth. A gateway starts up to 300 at once and then 600 a second, or 32 at first with no declared quota. Of guesses that share 4 KB of prompt, one goes ahead to fill the provider's cache.
- A guess with no `max_tokens` counts for 256 tokens of answer, or 32,000 if its model reasons. An unused one becomes waste after 8 unforeseen calls.
- A refused marked call is sent again for up to 10 minutes. One that fails otherwise gets one to three more tries, or 12 under strain. A late side effect's timeout starts again once the guesses have ended, and it parks after ten times its time.
- Failures rise with guesses if a fifth of the recent calls among as many guesses failed, and under half that share among half as many.
- A whole success has status 200, 201, 203, 204, 206, 207, 301, 304, 307 or 308. JSON of up to 16 KiB is searched for an error.

## Resumes, runs and retries

- Files of up to 1 MiB are stored as they are read, while that takes under 2% of the time. Those of up to 8 MiB are stored before a command, up to 16 MiB. A local run records about a million answers of `stat`, and a cluster run 250,000. Readings of clocks and randomness stop at 16 MiB an attempt.
- A resume parks at a Brotli or Zstandard response whose package is gone, and if a subclass of `SMTP` or `Redis` overrides a method that runs inside a command. A psycopg2 cursor that calls its base class by name is fenced.
- A tool is skipped only with under about 2,000 rows in reach. A checkpoint cannot follow a command's change to an open SQLite database of over 256 MiB. A cut SQLite sort keeps its first 10,000 rows.
- Under an advisory lock, reads are repeated after commits for up to 4% of the time. A `WATCH` has Redis hash its keys by `EVAL`, at 10,000 members a second after the first 250,000. A resume can park if these fall behind.
- A cluster run fails after 100 crashes, or 6 strikes without progress. A lost runner is one strike, and a script that is killed or cannot start is two.
- Past 64 MiB or 10,000 files, only a folder's changed parts are shipped again. `list --failed` searches the newest 10,000 runs.
- A retry asks a side effect again if it got a 4xx or never connected, unless a later one had succeeded. It reuses a model call only after the same side effects on its host. The earlier run is cancelled if it was parked, and parks if it is resumed.
