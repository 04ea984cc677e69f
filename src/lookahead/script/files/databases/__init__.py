"""SQLite, whose files only C code touches. It is recorded by statement, since SQLite raises no audit event for one.

`connections` and `cursors` are subclasses that the script gets in place of `sqlite3`'s own. They tell `statements` what
they do, which notes it or leaves it out. A database in memory, or in a cluster run's folder, is rebuilt by running its
statements again. For that, `inputs` makes chance and time repeatable, and `images` restores what a command has changed.

Where replay could go wrong unseen, the live run saves a doubt: see `turns` for threads that share a connection, and
`calls.handed_code` for the script's code that SQLite runs. `other_writers` guards a query that the crash cut short.
"""
