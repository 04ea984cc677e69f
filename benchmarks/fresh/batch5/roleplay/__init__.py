"""Chat participants that remember their conversation."""

from .chat import Speaker, converse

__all__ = ["Speaker", "converse"]
