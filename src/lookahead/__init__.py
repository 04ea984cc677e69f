"""Run plain, step-by-step agent scripts faster by starting their slow calls early."""

from lookahead.core.marks import call_id, tool

__all__ = ["call_id", "tool"]
