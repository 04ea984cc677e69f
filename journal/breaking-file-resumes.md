# What a second reader found in the resumes of files

A model that had written none of the new rules ran 57 ordinary scripts under `benchmarks/resume/check.py`: with no crash, killed at each
pause locally and on a cluster, and begun by 0.3.0. They used threads, pandas, SQLAlchemy, psycopg, filelock, diskcache, joblib, loguru and
tempfile. No run without a crash differed, except that `os.stat.__module__` is `os`. Most finds were parks that 0.3.0 did not have.

| Find | Cause | What was done |
|---|---|---|
| A loop over a query in WAL mode parked after Ctrl-C or an error, and after a kill if the script had closed a connection | A close folds the log into the database, which looked like another writer | The state is saved again after each close. Python's exit and a commit that is taken back have no "after", so a digest of the rows is saved before those. |
| A pool's jobs that save through `out.<pid>` parked after 10 s | The substitute counted as new, and waited for the main thread's output, which waited for that job | A substitute waits for nobody. |
| The same with the thread's id, on the second resume | The first resume's substitute stayed in the record | It is struck out as it is thrown away. |
| Empty folders of `work-<pid>` stayed behind, as in 0.3.0 | Only files had twins | Folders have too. |
| Two threads that `os.write` to one file parked 31 of 150 resumes | One's older count of appends landed after the other's | The count is written under a lock: 0 of 150. |
| `NamedTemporaryFile` in a shared folder parked a cluster run | A runner imports `tempfile` in advance, which keeps the real `unlink` as a default argument | That default is replaced. |
| A lock in a cluster run's own folder counted as lost | Nobody else can take it | It is exempt. A local run's is not, since a second copy of the script may have run. |
| `__del__` with `self.file.close()` parked after Ctrl-C | Any destructor of the user's raised a doubt | One that only closes libraries' objects raises none. Importing `dis` for this turned exit code -2 into 1, since any `eval` makes Python forget the Ctrl-C. |

For the database, trusting every change from before the attempt's end was the cheaper option. It would have missed a writer that came
between the script's last commit and its exit.

## A child's unread pipe

Only the file object that was given as `stdin` was watched. Now the reads of `FileIO` itself are, once a pipe has been lent, and so is `os.readv`.
A copy of the descriptor and C code are still unseen. The complete answer is not to read ahead: `tee(2)` into the child's pipe, and take
from the script's only what the child has. But nothing tells us when the child reads, so a script could get the same bytes twice. Not built.

## A rollback beside an editor

The earlier attempt looked for other programs in the folder, which an editor need not be. The second try is evidence too: a command that had
changed a file will mostly change it again. So if a file that was put back is untouched afterwards, the run parks and says where the other
version is. Putting that version back unasked would be wrong for a command that edits other files each time. New files are left out of this,
since each try has temporary names of its own. They remain a known issue.

## Left open

- **Equal lines.** A script that is killed between the count and the write leaves the same bytes as one that had written. For logs the counts of
  two attempts need not agree, since their lines may differ, so a park there would hit ordinary scripts. Reasoned only.
- **A command's edit to what a thread wrote meanwhile, on a cluster.** A doubt would park every script that runs commands while a thread logs or
  saves rows. Reasoned only.
