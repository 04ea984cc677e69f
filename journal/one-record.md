# One record, with names

## The problem

The trail had 25 typed entries, and three formats hidden inside them: notes about files and events of processes, which were bare tuples read by
position, and facts, which 40 places stored as `Input(0, -1, "some string", ...)`. Twenty-one lines compared the number of a format, each with a comment
to say why. The gateway and the reports imported `script` only to read a trail. Nothing on disk was allowed to change.

## The decisions

| Choice | Why |
|---|---|
| A note's `Kind` is its tag, and knows the names of its fields. The named class is made when a resume first reads one. | Every run writes notes, and only a resume reads them. Seventy typed classes would be made at every start, for about 1 ms by estimate. The price is that mypy does not check a note's fields. |
| A named note is the stored tuple, with properties | Short tuples of older formats stay short, so nothing can change as it is copied into a retry's record. Writers did not change at all. |
| A fact is still an `Input` | A settlement takes back inputs by the `@` in their names. A new entry would need that rule twice. |
| `older.Lacks` has a field for each thing that a format lacks | The reason is in the name, and one file says what dropping a format would delete. |
| `Home` holds the lease, the folders and the limits on room | Those were choices between two values. |

`legacy.py` was never about old formats. It is what a retry inherits, and is now `inheritance.py`. The half of format 1 that changes files stays in
`script/files`, since it needs the recorder.

## What it cost

The machine was shared, at a load near 100, so times were useless. These are millions of instructions in the script's process, counted by cachegrind on
the scripts of `benchmarks/overhead.py`. Each pair is one change by itself. Two counts of one commit differ by 0.2% for writes, and by nothing for the rest.

| Change | Empty script | 1,000 reads | 1,000 writes | 2,000 queries | Replay of the writes |
|---|---|---|---|---|---|
| Moving modules into `record`, `process` and `purity` | 203.2 to 203.8 | 413.8 to 414.4 | 946 to 946 | 571.4 to 573.6 | |
| Named notes, and asking `Home` | 206.8 to 208.2 | 417.4 to 419.7 | 955 to 958 | 575.2 to 577.0 | 1,258 to 1,305 |
| Named statements, and loading `trimming` and `undo` only for a resume | 209.6 to 209.0 | 420.5 to 419.5 | 953 to 952 | 578.2 to 576.9 | 1,306 to 1,304 |

So a start costs about 1% more, and the replay of a script that only writes files 4% more. Each module that a start loads costs a few hundred thousand
instructions, whatever is in it.

## How it was checked

`tests/script/test_format3.py` resumes six runs that 0.3.0 left interrupted. Then 223 tests of files, SQLite and commands were run with their first
attempt under 0.3.0. The same 19 failed before and after the change, where the test expects something that 0.3.0 did not do or record. Every fact's name
was looked up in the earlier source, since no test of one release can see a misspelt one. `closed.py` now uses the walk of bytecode in `purity/code.py`, and
gave the same digests and verdicts as before on 5,040 functions.

## What an old record cannot prove

A model that wrote none of this went through those 19, and through 60 failures of a wider run of the same kind. Ten of the 19 are 0.3.0 losing a pipe's
data with no crash, and five are parks. Four were wrong resumes with one cause: replay took the absence of a note that 0.3.0 never wrote for proof.
Such a run now finds its proof elsewhere, or parks.

| 0.3.0 did not note | What went wrong | Now |
|---|---|---|
| That a thread's statement overlapped another's commit | A row was lost. | It parks if a connection may be shared, and another thread's statement follows the start of the last commit. |
| Sums of appends | A file kept a line that the script no longer held. | At each mark and close, replay's lines must be in the real file. Not if the run has commands: that parked a script whose formatter edits the file. |
| Who else worked in the folder | A rollback displaced their file. | It parks in place of any rollback. |

To park every old run that has threads would close the rest, and stop most such runs at an upgrade. Not built. There are no marks beside threads, and past
the last mark a line that differs cannot be told from another program's.

The wider run also showed a bug in today's format. A failure commits half a transaction, and the resume parks if the script then rolls back. After one more crash
it did not, and the rows stayed, since only memory knew of that half. A fact now says so.

## What did not pay

The plan expected these steps to delete about 1,700 lines. They added about 650, since names and their comments are longer than positions.

| Plan | Finding |
|---|---|
| `Home` replaces about 100 tests of where a run is | Of 110 such lines, 93 remain. Most are a rule about one kind of folder, inside a longer condition. A method for each would only move the rule away from its reason. |
| One model of transactions for SQLite and for servers | Judged by reading, and not built. SQLite's redo is 55 lines and its classifier 9. The rest differs in kind: a file can be asked whether a commit was made, and a server cannot. That is far below the 500 lines that were the bar. |
| One walk of inputs for closed and pure functions | Only the walk of bytecode is shared. The two walks of data go into stored keys in different ways, so one of them would lose its saved results. |
| Doubts make `appenders`, `repeats`, `last_words` and `images` needless | Without them ordinary scripts park: see [files-by-rules.md](files-by-rules.md) and [database-doubts.md](database-doubts.md). |
| Dead code | vulture found four unused names, in 20 lines. |
| Dropping the greeting of 0.1.0 | Tried. It saves four lines, and turns "runs an older release" into advice to check the secret. It stays. |
