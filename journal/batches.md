# Batches

## The problem

A model that tried the main job as a new user needed a hand-written loop for 10,000 inputs, and `list --state failed` showed none of the 20 runs that
raised. A load test had also shown that each claim counts the whole queue, so that 94,000 queued runs cost the primary 2.6 cores.

From their documentation: Modal's `map` returns results in input order and can return exceptions as values, and its `spawn_map` queues up to a million
inputs. Hatchet has bulk runs, bulk cancels by a filter, and concurrency limits. The search found nothing on Ray Jobs or Prefect, and they were not read.
Input order, errors as values and a limit on live runs were taken from those two.

## A row is not a run

| Option | Verdict |
|---|---|
| Insert 100,000 runs at once | Not built. Every claim would count them, each holds its own copy of the job and the environment, and a limit on live runs would have to enter the claim. |
| Let the client submit runs as room appears | Not built. The batch would end with the laptop. |
| Small rows, which the leading gateway turns into runs, 200 ahead | Chosen. 100,000 rows were accepted in 6.5, 5.0 and 6.1 s on three shared cores, of which about 2 s is reading the file. |

Both limits are then decisions of the feeder. `start_rows` checks the live limit again under the batch's lock, so two leaders do no harm.

A row holds the id of its present run and that run's outcome. Counts therefore read no run, and still work once finished runs are sealed away.
A retry can point the row at a new run: the trigger ignores any run but the present one. The store cannot read an exit code, which is encrypted, so a
gateway judges each ended row. Output is not copied into the row: deleting a run has to delete it.

Run ids are `NAME.NUMBER`, and not random. After a restore that has lost a batch, the same submit makes the same ids, so the list of forgotten ids parks
those that had run. The price is a check that no other run has such an id.

The first `results` read "the next 200 rows" with a `LIMIT`. Straight after a submit that took 16 s for 100,000 rows, and 3.5 s later on, presumably because
PostgreSQL had no statistics yet. Pages are now ranges of numbers, and two runs took 5.3 and 6.0 s on a busier machine, where the submits took 5.8 and 7.7 s.

`cancel --all` would have cancelled 200 queued runs, and the feeder would have replaced them. It now stops the matching batches first.

## One quota on one machine

| Option | Verdict |
|---|---|
| Give each of N live runs 1/N of the quota | Not built. A run that computes wastes its part, and a quota below N cannot be divided. |
| Let sidecars lease shares from each other, as gateways do | Not built. It is a second implementation of the hardest part of the cluster. |
| One driver with one hub, to which each script hands its socket and its lock | Chosen. It is the sidecar's own code, and each row stays an ordinary local run. |

Scripts die with the driver. Otherwise a script would get `BrokenPipeError` from its next `print`, and could act on that.

## Files as people save them

Of 112 variants of three samples, three ordinary forms were misread or refused: a space after each comma, a header in capitals, and Excel's `sep=` line. They are read now.
Of 164 later variants of four files, two kinds are still run as rows: a row of units that holds only `-`, and a second row of names below a full first one, if the arguments name no column. Either could be data.
Title rows and a second header row are refused by line. A row of totals, a row of units and spaces at a line's end are data, since nothing tells them from data.
A `.json` file needs `--format`, because an array on one line would silently be one row.

## Dependencies named by address

An install was keyed by the text of its requirements, so a rebuilt wheel at the same path was never installed. The key now has the content of local files and folders, and
what uv resolves a branch or a URL to. A batch looks once on each machine. Hashing `UV_FIND_LINKS` folders was tried and dropped: uv gave the old
wheel all the same, and a name with a version is meant never to change.

## A third public project

After [`llm` and `shell_gpt`](projects.md#public-projects), three more were sent through the HTTP API over TLS, each as a batch of six rows against the simulator.

| Project | Command | Result |
|---|---|---|
| kharvd/gpt-cli, `bff5d87` | `gpt --model claude-3-5-sonnet-20241022 --no_price -p {prompt}` | 6 of 6, unchanged. One of two runners was killed while the answers streamed. Three runs were resumed, and each row has its 40 words. With an OpenAI model it gets 404, since the simulator has no Responses API. |
| openai/swarm, `6af0b4c` | `examples/basic/bare_minimum.py` | 6 of 6, unchanged, with no runner killed. At first nothing was installed for it: its dependencies are in `setup.cfg` alone, which is now read. |
| npiv/chatblade, `30bbeb4` | `-m chatblade` | 0 of 6. It was installed and started, but the `openai` 1.35 that it pins passes `proxies` to `httpx`, which it does not pin and which no longer takes that. |
