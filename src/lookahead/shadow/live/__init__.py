"""Turns the real thread's live frames into code that a pass can continue."""
