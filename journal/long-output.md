# Standard output past 64 MiB

## The problem

A cluster run ended for good once it had printed 64 MiB. The limit was not arbitrary. A resume compares what it prints with all that was saved, so a gateway loads that
and sends it in one message. Reads of a sealed run and a batch's results hold it whole too, and nothing slowed a script that printed faster than the store could write.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Keep the start and the end, as for standard error | Standard output is the run's result. `submit --wait > rows.jsonl` would lose rows and exit with 0. |
| Send saved output in several messages, and raise the limit | A gateway would hold gigabytes for one run at each takeover, so one script could end all of that gateway's runs. |
| Page every reader, and compare by checksums | It changes the protocol, the reading of sealed runs, and the search through [loose ranges](replayed-output.md), which needs the bytes. |
| **Hold the rest on the runner, and save it with the kept files** | Chosen. |

## The rule

Output that nobody has seen need not be compared. So what follows the first 64 MiB goes to a file with no name on the runner, and to the store only when the script has ended.
If the attempt is lost, that is output that died in the pipe, and replay prints it again. It is stored as further pieces after the kept files, and the run's ending has a note of them.
No stored format or message changes. A gateway gives those pieces to whoever follows the run, one at a time. A thread compresses and writes, and the script waits if that falls 4 MiB behind.

The price is that a live reader sees nothing more until the run finishes, and that a run which is cancelled, parked or past a limit shows only the first 64 MiB until it goes on. A line on standard error says so.
At first a run that passed its time limit showed the rest too. A model that had not written this made one print random bytes from C code there: under a higher limit it gave other bytes, and exited with 0.
A limit of 8 GiB remains, as for kept files, since a script that prints for ever would otherwise fill its runner's disk.

## Measured

A script printed 200 MB, half of it random, between 200 model calls. These are single runs of `submit --wait` on four busy cores, with two runners and two gateways. Python took 15 s.

| Fault, at about 120 MB | Seconds | Calls sent | Output |
|---|---|---|---|
| None | 34 | 200 | Equal to Python's |
| Both runners killed | 35 | 201 | Equal |
| Both gateways killed | 37 | 200 | Equal |
