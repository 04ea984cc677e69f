"""The shadow's processes: how they are forked and confined, and how they talk to the agent."""
