# A resume looked again at what the script's own work had changed since

- **Found by:** A model that tested ordinary scripts
- **How it showed:** After a kill in a sleep or a slow read, `new = not exists(db); connect(db)` skipped its `create table` for good, `while child.poll() is None: readline()` got no lines, and a `wait` that had timed out was met.
- **Cause:** A resume forgets the looks after the last step or change. A `Popen`'s end and a new SQLite file counted as neither. And a read that the script sent by itself saved its step only with its result.
- **Fix:** The end of a command and a timeout on one each note that earlier looks stand. The making of a database keeps only the looks at that file: to keep all was tried, and a tester then could not supply a missing input. An end while the script fails does not, so that a bad input can still be corrected. A read saves the trail once it has taken 4 ms. The live run writes these notes, so earlier records are read as before.
- **Still open:** A write by C code, and a command that ends while the script handles another error. Nothing hears the first. To keep a look whose file has changed since would undo the correcting of inputs, unless the change is known to be from before the attempt's end.
- **Test:** `tests/script/test_beside_commands.py`: test_a_look_stands_once_the_scripts_own_work_has_gone_on, and test_a_look_stands_after_a_kill_in_a_slow_read.
- **Cost:** One write of the trail in a slow read that the script sends by itself. Not measured.
