# What is built without a library, and why

The CLI is on click and rich, config on tomllib and tomlkit, servers on aiohttp, messages on MessagePack, and metrics on
prometheus-client. These are not from a library:

| What | Why |
|---|---|
| The shadow's interpreter | It is the product. |
| The HTTP senders of the nodes and of a local script, and their parser | No library relays an irregular response as it came, for the client's own parser to judge. aiohttp's client also took twice the CPU. |
| A second parser for well-formed `run` and `submit` commands | Importing click would slow the start of every run. |
| The client's HTTP/1.0 request, the checks of config files, and `core/tuples.py` | Each stands in for an import that would slow the start of every `run` or `submit`. |
| Columns of `list` in a pipe, or past 500 rows | rich's table takes 4 s for 10,000 rows. |
| Measuring a script's memory, and ending its children, through `/proc` | psutil is not in the base install, and a keeper runs beside each script. |
| The timeline's SVG, on ElementTree | A plotting library would be larger than the rest of the base install. |
| The connection between nodes | It proves a key without sending it, and batches small messages. |
| Matching `.gitignore` patterns | pathspec lets a folder's pattern decide for the files below it, which git does not. |
| The start gate and the vote on failover | Patroni alone lost acknowledged commits when a replica came back with an old disk. |
