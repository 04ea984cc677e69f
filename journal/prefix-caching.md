# Early calls and prompt caches

**Problem.** Providers bill a cached prompt prefix at a fraction of the price, but a prefix is cached only once one request
with it has been read. A plain script gets that for free. Calls that start together all miss.

**Method.** `python benchmarks/prefix_cache.py`: 20 questions on one 8,000-word document, against the simulator at scale
0.25, one run each, on one busy 32-core machine. The simulator makes a prefix readable after a fifth of the first call's
latency. The price of a cached token is an assumption: 0.1 of a fresh one. No real provider was measured.

| | Seconds | Prompt tokens cached | Bill for prompt tokens |
|---|---|---|---|
| plain Python | 33.5 | 94% | 1.00x |
| threads, all at once | 8.3 | 0% | 6.58x |
| threads, the first call alone | 10.2 | 94% | 1.00x |
| lookahead, sending every guess at once | 8.6 | 0% | 6.58x |
| lookahead, holding guesses for the first call with their prefix | 10.4 | 94% | 1.00x |

"Extra model time" is 0% in every row: no call is wasted. So the figure that the project watches was blind to a bill over
six times as large.

**Decision.** The gateway lets one call with a long prefix go ahead, and holds guesses that share it until that call's
answer begins (`gateway/prefixes.py`). It costs one call's latency for each new prefix, here 1.8 s of the 25 s gained.
Needed calls are never held.

**Not taken.** Learning from the usage figures in answers whether a host caches at all: the first batch, which is the dear
one, comes before any answer, and answers are often compressed or streamed. The rule is static instead: a prompt of over
4 KB that goes to an HTTPS host, or that names `cache_control` or `prompt_cache_key`.

**Left open.** Prefixes are compared by their first 4 KB. Prompts that share a long system prompt and then split into several
documents wait for one leader, not one for each document. The simulator's cache saves money only, while a real one also
shortens the time to the first token.

## The rule as shipped

If guesses share their first 4 KB of prompt, one goes ahead so that the rest hit the provider's prompt cache. This applies to `https` hosts,
and to requests with `cache_control`, `cachePoint` or `prompt_cache_key`.
