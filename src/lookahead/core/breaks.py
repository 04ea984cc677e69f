"""What a script's timers have learnt of the cluster's stalls and moves."""

ended_at = float("-inf")
"""When the last one ended that has held a timer, on the monotonic clock."""
