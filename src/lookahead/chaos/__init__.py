"""Load under faults, and a check of what was seen from outside against each promise."""
