"""The runs that this gateway owns. The `host` claims them from the store, and keeps an `attempt` going for each."""
