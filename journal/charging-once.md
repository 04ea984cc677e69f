# Charging each call once, for what its server stated

## What is read

Usage and endings were found by searching an answer's bytes, so anything that a model wrote could pass for them. Now every event is parsed.
Usage is read only from known places, since a count that is missed falls back on an estimate. Endings are read from everywhere but the model's own
content, since a failure that is missed would pass half an answer off as whole.

## Who charges

A try that a runner sends outlives its gateway. A gateway that lets go of one cannot know whether another will go on with it.

| Option, from reading | Why it fails |
|---|---|
| The last gateway charges, as before | After a cancel there is none, and a paused one thinks that it is the last. |
| The gateway that ordered the try charges | A killed one charges nothing, and one that drains has only estimates. |
| Only the run's owner charges | A cancel fences the owner too. |
| The store keeps a row for every try | It is exact, but adds a row to each call. |

So only the tries in doubt get a row: those whose end this gateway has not saved as the run's owner, and those that it has adopted. The first charge
counts, and one for a whole answer replaces an estimate. During a rolling upgrade, a try that moves to or through an older node has no name, and may be charged its estimate too.

## Under load

Three teams' usage was compared with their server's log in four loads. It was exact with no faults, and with gateways and replicas killed or restarted, and a budget of 20,000 tokens stopped at just that.
With runners paused or killed, it had up to 12 calls too many in 900. Those are probably orders that the runner never carried out, which its gateway cannot tell from calls that it did.
A later load with more gateways killed [lacked 1% to 2% of its calls](bugs/usage_misses_lost_gateways_calls.md), which is mended.

## Commands

A command such as `curl` has the team's key, and speaks TLS with the provider itself. So no node sees its model or its usage. These were weighed, and none was built:

| Option | Why it fails |
|---|---|
| Count connections or bytes at the runner's network | It cannot tell a model call from a download, or one call from a hundred on one connection. |
| Hold every command while the budget is spent | A team that calls only by commands never spends its budget, and `git` would wait too. |
| A proxy that opens TLS with its own authority | A command may ignore the proxy or pin its certificates. Only keeping the key from the script would bind it, and then each signed request fails. |
