"""Who may call a shared server, and when."""
