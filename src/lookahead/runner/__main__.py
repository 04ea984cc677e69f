"""Runs a runner."""

from lookahead.core import node_main
from lookahead.runner.node import main

node_main.run(main)
