"""Runs a relay."""

from lookahead.core import node_main
from lookahead.relay.node import main

node_main.run(main)
