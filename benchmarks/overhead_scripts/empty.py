"""Nothing but start-up and exit."""

print("done")
