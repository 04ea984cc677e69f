"""The processes that a script starts: their quotas, and what they print."""
