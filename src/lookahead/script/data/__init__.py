"""Finds what a tool's body changes in the script's data, and makes the same changes when replay skips the body."""
