"""What a resume does to files: they go back to how the run found them, and replay takes them forward again."""
