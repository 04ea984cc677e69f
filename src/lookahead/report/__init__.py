"""Turns a run's record into something to read.

A run's timeline is a list of spans, one for each try at a call. `summary` reduces them to a few figures, `explain` to
findings by source line, and `picture` and `perfetto` draw them. `life` adds a cluster run's phases, from its changes of
state. `bill` adds up tokens and money, and `answers` reads what each call was told. The commands and the web page call
the same functions, so they say the same.
"""
