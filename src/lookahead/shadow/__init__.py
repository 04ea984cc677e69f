"""The sandboxed copy of a script that steps ahead and proposes calls."""
