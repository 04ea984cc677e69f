"""What runs in the script's own process, on its real thread. Quick to import."""
