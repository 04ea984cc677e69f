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
