"""Records what real scripts say to their gateway, and plays that at another. `gateway_cpu.py` is the command."""
