# Which connection a request may use

## The problem

Every read took any idle connection of its node, whichever client or run had opened it, for up to 30 s. Three scripts from public bug reports showed the harm:

| Script | Under Python | Under lookahead |
|---|---|---|
| Switches a service behind a balancer, and scores again with a new client | 0 of 6 answers from the old model | Answers from the old model, with exit 0 |
| Runs a command, while a router forgets idle connections | Ends in 8 s | Hangs |
| Halves its batch at a 413 that comes during the upload | Stores 96 rows | Gets connection errors, and loses rows |

The first two have one cause. A connection fixes an address and a backend when it is opened, and it can die while it is idle. Reading the code found the same fault in three more places:
the 2 s cache of names, the pool of a local script that sends by itself, and a transport that is closed and used again.

## Options

| Option | Verdict |
|---|---|
| A new connection for every request | Sound, and costs a handshake for each of a script's 60 or so model calls. |
| Only a greatest age, and a short idle time | A switch still goes unseen until that age. |
| Any request may use what was opened after its key's side effects | A model call's key names no sleep and no file. A needed call that follows one could still reach the old backend. |
| A guess may use its client's connections | The shadow numbers the clients that it makes, and does not see each close. So it can name the wrong client. |
| **A needed request uses only its client's. A guess borrows what was opened after its stage began.** | Chosen. |

A stage is the middle of a key: the last write, era and round. No guess is sent before its stage, so a node takes the moment at which it first hears of one. That needs no message and
compares no clocks. A key does not say which wait a lookup follows, so such a guess connects anew, as does a repeated lookup. A borrowed connection must have been idle for under a second. Python too
hangs if a machine dies during a call, so that only adds a second to the window. A published model is the same on every backend, so its requests also borrow from earlier runs.

Nodes now keep connections for each client, so every client says when it is closed, and not only one that has sent a side effect. The test of that failed for `requests.get`: our stand-in for
its socket was in a cycle with the pool, which so lived until the next collection. A loop held up to 10 connections at a server where Python holds 2. With the cycle broken it holds 2.

## What it costs

| Connections opened | Before | After |
|---|---|---|
| `lookahead bench`, 6 realistic scripts on an idle gateway and runner, 355 calls over TLS: for a script | 13 | 30 |
| Of those, on the gateway | 7 | 15 |
| The same scripts' plain HTTP, for a script | 12 | 20 |
| One sender with 200 scripts of 14 rounds of 4 calls, which last 2 to 30 s: for a script | 2.0 | 9.7 |
| The same, to a published model, with a greatest age of 2 minutes | 2.0 | 6.2 |
| The same, with 10 minutes, as shipped | 2.0 | 4.6 |

Each is one run. In the first, the gateway used 15.3 s of CPU before and 15.2 s after, and the median wait was 54.9 s and 55.1 s. The busy rows come from `Upstream` alone, counted over 2 minutes after a minute's start.
So a full gateway makes several times as many handshakes to a server of your own. That was not timed at full size. Some of it cannot be avoided: an earlier run may have made a switch, so a run's first burst needs
connections that are newer than the run.

Not tried: TLS session tickets, which would make a handshake cheaper but skip the check of a certificate that the script's client makes.

## The upload

When a write fails, asyncio and uvloop close the socket unread. urllib3 and httpcore ignore the failure and read the refusal. So a request of over 16 KiB holds a second descriptor until its exchange ends, and
reads what is left from that. Under TLS the bytes go through the connection's own `SSLObject`, whose input buffer is kept at hand for this.

My first version took the end for a clean one only if data was left to send. Under TLS both loops accept the whole request before they notice a failure, so a refusal with no length still ended in an error.
It is now clean whenever the error came from a write.

## A second look

A model that had not written this compared Python, the last release and this one, with requests, httpx, http.client and aiohttp. It tried a client for each request, a server that takes one connection at a time,
resets in mid-answer after a large upload, and a handshake of 0.2 s. No answer differed from Python's. The last release timed out on three of the scripts for the first server.

One loop had become slower: 20 times, a sleep and then a lookup on one session. Each lookup was guessed at the moment when the script came to it, and so connected anew. That made 20 connections where Python makes 1,
and took 11.3 s against 7.1 s. A lookup that directly follows the script's present one and a sleep is no longer guessed, since that can gain only the script's own work in between.
The loop then made 4 connections, as the last release did beside it. The machine was by then too crowded to time it. Letting the guess use its client's connection would need names on which the shadow and the script agree.
