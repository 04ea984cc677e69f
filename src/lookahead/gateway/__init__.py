"""The gateway: it sends calls under their quotas, and saves their results."""
