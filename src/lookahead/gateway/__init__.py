"""The gateway: it owns runs, admits their calls under the quotas, and saves their results.

`members` knows the other nodes, `runs` keeps this gateway's runs going, and `front` answers clients. `node` joins them.
"""
