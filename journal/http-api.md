# The HTTP API, and callbacks

**The problem.** The only way in was `Client`, over MessagePack, with a copy of `cluster.toml`. A service in another language could not submit a run or learn that it had ended.

## Where the logic lives

Half of each operation is in the client: choosing what to ship, reading `lookahead.toml`, parsing rows, and rules such as "one that could be resumed needs force".

| Option | Verdict |
|---|---|
| JSON over the gateway's `Operations` | It would have needed a second copy of all that. Kept only for what waits or streams, which has no such rules and must not hold a thread. |
| FastAPI | A second server and port beside aiohttp, and pydantic beside msgspec, which makes JSON schemas already. Not built. |
| A `Client` in a thread | Chosen for short requests. It costs one more hop. The threads are daemons: a client waits out an outage for 600 s, and a pool would make a shutdown wait too. |
| The same for submits | Rejected. Packing and `lookahead.toml` go by the working folder, and parsing 100,000 rows would hold the GIL against model calls. |
| A process for each submit, in the uploaded folder | Chosen. A submit is then the command's own code. With curl on a loaded machine, one run took 0.12 s, a batch of 100,000 short rows 2.3 s, and its results 2.8 s. |

The packer follows links that leave the folder, searches upwards for a project, and looks for console scripts on `PATH`. On a gateway each would ship the gateway's own files.
So such links are refused, the folder has a `.git` above it, and `PATH` and `HOME` are emptied. The upload is in a private temporary folder, in clear, while it is packed.

The routes are one table behind one middleware, so an unknown path gets 401 too. `/readyz` is open, but names runners only to a holder of the secret.

schemathesis passed at once on an empty cluster. On a shared one it hung: it takes names from the lists, resumes what it finds, and waits. So its test has its own cluster.
Its coverage phase had sent nothing after 39 s on a loaded machine, and is left out.

## Callbacks

Sending from the gateway that saw the end loses the event in a crash, and misses cancels and failures, which other statements write. Polling `runs` for unreported ends loses one when the run is
resumed or deleted first. So a trigger copies the end into an outbox, in the same transaction. Its `WHEN` clause keeps it off runs that have no callback.

A stopped batch's runs go on, so its change of state is too early. A gateway reports it when no row is active, and the trigger does if it is deleted before that.

A try counts only when it is seen to fail, or crashes of gateways could use up the tries with nothing sent. The submitter chooses the signing secret: one derived from the cluster's would
change in a rotation, and would let one team forge another's events.

## Tried from outside

A model that had written none of it used it with curl, over TLS.

| Found | Mended by |
|---|---|
| A tar file that was cut between members, or had a damaged header, ran with files missing. A gzipped one with a flipped bit ran with wrong data. | Reading on to the closing zeros, which also tests the checksum. `tarfile` does neither. |
| A second name of a symbolic link was dropped. | Taking each hard link's source from the members before it. |
| A path 1,500 folders deep gave status 500, and left the upload on disk. | A limit of 100. |
| A `pyproject.toml` with a number in place of a table gave status 500, or three tries and `TypeError` on a runner. | One check of types, for the client and the runner. A script that needs no project still runs. |
| Sixteen stalled uploads would hold every place for 300 s. | Only a body that may pass 8 MiB takes a place. Sixteen that stall still hold up other large ones. |
| A batch was retried at 30 rows a second on a loaded machine, so the limit of 300 s would have cut off one with 10,000 failures. | No limit on that request, and processes of its own. |
| A killed gateway would leave its uploads in the temporary folder for good. | The gateway's data folder, which is cleared at its start. |
| `curl -F` cuts JSON at a `;`. | `--form-string` in the manual, and in the error. |

## Edges

A batch's retry answers when it has retried each failed row, which takes minutes for 10,000, and goes on if the client hangs up. A link that leads out of an uploaded folder is refused.
A batch that is resumed within a moment of its end may be reported only at its next end. After a callback's last try, the gateway logs a line.
