"""Marks, call identity and messages: what every other folder builds on. Quick to import."""
