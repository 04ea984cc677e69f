"""Makes a cluster run's private places in each attempt as the run had them.

Those are its folder, its paths from `tempfile`, and a team's /tmp and home. Replay runs the script again, so it makes
the script's own changes again. All others are missing: those of commands, of servers and of tools that it skips.

So the live run takes *checkpoints*. One saves every path that has changed since the last, whoever changed it. It leaves
out a file's content only if `authorship` proves that nothing but the script's own operations has touched the file.

A checkpoint belongs to a *point* of a thread or task: a step's start or end, the end of a wait, or the use of a private
path. Replay puts the saved state in place at that very point, and never sooner. See `checkpoints`.

Threads may come in another order on replay. So each saved path has a *tally* of the script's operations on it so far,
and is put in place only when replay has made just those. If it never has, the run parks before it does anything new.

    authorship   which changes are proved to be the script's, and the tallies
    saving       a checkpoint's changes, and their content
    restoring    puts those in place
    native_reads what C code has read, in case no checkpoint was taken just before
    crossing     renames between a sandbox's mounts
    snapshots    what earlier releases saved
    indexes      git's record of inodes, which a rebuilt folder does not have
"""
