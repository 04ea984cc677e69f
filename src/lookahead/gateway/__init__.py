"""The gateway: it owns runs, gives their calls slots under the quotas, and saves the rows that their runners send.

`members` knows the other nodes, `runs` keeps this gateway's runs going, and `front` answers clients. `node` joins them.
"""
