# When two requests are the same

## The problem
Three demands pull against each other. An early request made as one user must never answer a request made as another.
A resume after a key was rotated should replay. And a load balancer's cookie must not make every early request miss:
the request prototype fell from 5x to 1x on one such cookie, and sent 23 requests for 12.

## Credentials
| Option | Verdict |
|---|---|
| Leave them out of the key | Replays, but a guess sent with one token answers another's request. Unsafe. |
| Number them in order of first use, and put the number in the key | Looked right at first. But a shadow on a wrong branch gives number 2 to a token that the real thread never uses, and the real thread gives it to another. Unsafe. |
| Leave them out, and check a separate seal at pick-up | Safe, but a mismatch needs a second result under a key whose parts are saved once. It changes the store and the gateway. |
| **Two digests** | The key covers credentials. The trail holds the key beside a second digest that does not. Replay compares the second, and asks for the recorded key. |

These were reasoned through, not built. The chosen one needs nothing from the gateway, and its worst case is a miss:
after a rotation, guesses that were saved but not consumed are asked again. The body is hashed once for both.

## Cookies
A cookie cannot be told from a session by its form, so the default is that it counts, and evidence takes it out.

My first rule was "ignore any cookie set in answer to a call marked `prefetch`, since such a call has no effects". It
fails on a body that logs in and then reads, and on a page that counts visits in a cookie: both give a wrong answer with
no sign. The rule kept needs a server to have set that very `NAME=VALUE` in this run, and then either a balancer's name,
or a model route called with an API key (the key says who is asking, and is in the digest). The script's own cookies
always count. An unknown balancer on another kind of route costs misses until the user names it: the safe way to be wrong.

## Hosted tools
The SDKs' types (openai 3.77, anthropic 2.25) list dozens of tool types, many of them dated, so a list of hosted ones
would be out of date at the next release. The list is of the harmless ones instead. Reading the types also turned up
state that the design did not name: anthropic's `thread` and `container`, and openai's `background`.

## TLS is part of the request
Treating every custom root as "only the script can send this" would switch lookahead off behind any company's CA. An
`SSLContext` cannot list what it trusts (`get_ca_certs` leaves out folders and leaf certificates, and nothing shows a
client certificate), so its three loading methods take notes. The system's and certifi's stores travel by name, and
others as PEM. The settings are in the key and in the connection pool's, so an unchecked connection never serves a
request that checks.
