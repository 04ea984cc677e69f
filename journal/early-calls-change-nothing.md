# Starting a call early changes nothing
