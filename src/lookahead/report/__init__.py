"""What lookahead did for a run, for people to read: a summary line, an explanation and a timeline."""
