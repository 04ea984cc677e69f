"""Files on a resume: what the script learnt is told again, and what it changed is not changed again.

The file system is outside the process, so it is treated like a server. `operations` stands in for `open`, `os.stat`,
`os.rename` and the rest. In a live run each does its work, and `recorder` notes the outcome. On replay the outcome
comes from those notes, which `earlier` arranges, and the disk is left alone: it has the change already, and may since
have been changed by a command or by somebody else. `databases` does the same for SQLite.

Three things need more than a note.

* What a file held when it was read. `contents` keeps a copy, or knows how to tell that the file still holds it.
* A file that was open at the crash. Replay writes to a scratch file in its place, and `handles` puts the real file
  behind the descriptor once replay has caught up, with whatever it lacks.
* A place that does not have the earlier changes, such as a cluster run's fresh folder. `zones` tells those apart.
  There the script's changes are made again, and `folder` restores all others.

Nothing is undone or overwritten without proof that it is the run's own, and untouched since. Otherwise the run parks.

* `trimming` says what a resume forgets of an attempt's last moments, and `undo` takes back the changes of those. In the
  live run, `endings` and `cleanups` note what they will need, and `signals` tells when those moments begin.
  `last_words` is for threads that a stop had cut short. `backups` takes the folder back for a command that runs again.
* `accounts` checks that replay has come to every recorded change. `vanished` knows what is missing, `appenders` what
  others have appended, and `power` what a power cut has taken. `substitutes` is for names that differ in each attempt.
* `locks` and `leases` tell whether others may have come between: by a lock that the crash freed, or as a frozen script.
  `statuses` makes a cluster run's rebuilt files look as they did.
* `foreign` watches what C code opens, with the help of `ahead`, and `overwrites` takes back what it destroys.

The rest of the runtime calls `tracker.Files`.
"""
