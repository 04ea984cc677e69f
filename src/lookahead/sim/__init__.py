"""Simulated model, search, file, sandbox and notify servers that log every call."""
