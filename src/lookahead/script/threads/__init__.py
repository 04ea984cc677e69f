"""The script's threads and tasks: their names, and their order on replay.

`strands` names each by who made it, so that it is the same one in every attempt. `replay` gives it its own recorded
steps, `order` ends the waits of all in the recorded order, and `races` repeats the outcome of each wait for another.
"""
