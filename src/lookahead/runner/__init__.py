"""The runner node: it runs the scripts that gateways give it, each in a fork of a warm interpreter."""
