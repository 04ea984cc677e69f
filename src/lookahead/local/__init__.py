"""`lookahead run`: a runner, a gateway and a store on one machine, for one script."""
