"""The rubric, and the prompts that apply it."""
