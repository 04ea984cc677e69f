"""What the script prints, and what it writes to its open files.

`streams` holds output back until what it came from is on its way to being saved, and logs it. Replay has to write again
all that had left the process. `sums` checks that for each thread and task, by the `accounts` that `taps` and `streams`
feed, and `printed` for a local run's standard output while it has one order. On a cluster the runner compares standard
output too, and `logged` keeps replay from repeating standard error.
"""
