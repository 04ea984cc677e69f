"""Stand-ins for library functions that would stop at an unknown, or miss a gap, where they need not."""
