"""The script's threads and tasks: their names, and their order on replay."""
