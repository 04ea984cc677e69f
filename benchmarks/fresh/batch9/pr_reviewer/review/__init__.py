"""Review rules and their comments."""
