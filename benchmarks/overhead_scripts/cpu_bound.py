"""Independent calls that are quick beside the local work on their answers."""

from agent_tools import ask, crunch

for document in range(12):
    print(crunch(ask(f"Outline document {document}."), 0.8))
