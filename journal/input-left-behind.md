# Input that was misread or left behind

**The problem.** Three kinds of input gave a wrong answer with exit code 0: a table with no header lost its first row, a whole document ran as one row or as scraps,
and a script found no files in a folder that git ignores.

## Is the first line a header?

Nothing can prove it: `Oslo` above `Lima` looks just like `Ort` above `Bonn`. So the file has to show it, and otherwise the user says.

| Option | Outcome |
|---|---|
| Refuse a header with numbers or sentences | It misses a list of cities, and refuses a survey whose columns are questions. |
| Say which header was taken | The row is still lost for anybody who does not read it. |
| `csv.Sniffer.has_header` | It goes by types and lengths, so it says little of a table of text. |
| Always ask, unless an argument names a column | It breaks `city` above `Oslo`, which is the commonest batch. |
| **Take it if some name stands out from its column, or is a common name, and none looks like its column** | Kept. A doubt is a refusal with two remedies. |

What is left: one word such as `Hello`, above rows that are all sentences, passes for a name.

## Data that git ignores

| Option | Outcome |
|---|---|
| Ship what the code names | `response["data"]` would upload a private `data/`. The manual promises that ignored files stay behind. |
| Refuse the submit if the code names it | Most scripts that name an ignored folder only write to it. |
| **Send the names with the job, and park at the look that misses** | Kept. It covers computed paths, and costs nothing where nothing is ignored. |

The names are in the job and not in the shipped folder, so the folder's listing and hash are unchanged, and a repeated submit is not refused for new ignored output.
`exists` on a file does not park, since scripts ask that about their own earlier results. `Path.glob` only asks whether its folder exists, so that look is judged by its callers.
Data beside the shipped folder, or where the submit was typed, is named in the same way if the code spells out its name.
A command or C code that looks for such data is not noticed.

These options were weighed by reasoning, and only the kept ones were built.

## What a model that had not written it found

It ran 24 scripts on a cluster beside ignored data, then a crash, a batch, a retry and an upgrade, and read 71 files of rows.

| Find | Fate |
|---|---|
| 10 of 13 scripts that needed no ignored data were parked. They listed, archived or removed what they had just written to `out/`, tried a cache, listed their folder while naming an ignored `results.json`, or only used `importlib.metadata`. | None is now, though the last still is if it also has `pkgutil` list its folder. The job also names subfolders and the kinds of file that the code picks out, and a listing that has the run's own files of those kinds misses nothing. Only a pattern such as `*.json` picks out a kind. |
| `glob("*/*.csv")` did not count as going down. | It does. |
| A worker process's look, and `isdir` in a function that also makes some folder, miss data with no park. | Open. The second cannot be told from a script that prepares its output. |
| 13 of 16 headerless tables, written to be hard, passed. Most had one word such as `user` in their first row. | 4 do. A number, id or address above others of its form now rules a header out, unless it is a year or counts columns. |
| 15 of 32 tables with headers were refused: plurals, `firstName`, `col1`, and surveys. | 3 are. |
| JSON by a pipe ran as lines if it was one wrapper, a list of numbers, or had its first row on its first line. | Refused. |
| One true row with a list of `items` was refused, with no format that would take it. | It is taken if an argument names one of its plain values. |

The price of the first mend: a script that writes a `.csv` file into its ignored folder of inputs, and then lists `*.csv` there, finds only its own, as it did before these parks.
Naming the data adds 0.4 to 0.7 s of CPU to a submit with 20,000 ignored files or 2,000 ignored folders, and 1 MB of code.
