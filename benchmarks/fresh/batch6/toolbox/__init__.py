"""A small registry of tools for a planning agent."""
