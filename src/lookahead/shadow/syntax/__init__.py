"""Compiles the script's syntax trees to closures, which a pass runs."""
