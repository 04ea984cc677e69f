"""Runs scripts: the agent beside each script, and the runner node."""
