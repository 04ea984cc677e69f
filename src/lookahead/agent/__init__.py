"""The agent beside each script: it relays the script's calls to a gateway, and directs its shadow."""
