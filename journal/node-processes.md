# Making a node one killable thing, with one secret

These choices were made from the sources and manuals. Only the chosen ones were built.

**Signals.** Each PostgreSQL process calls `setsid`, so killing or stopping a store node's process group misses the database.
A seccomp filter that makes `setsid` do nothing would be exact, but `pg_terminate_backend` signals the backend's group and
would stop working. A cgroup or a PID namespace needs rights that users lack. So a small parent, outside the group, waits on
the node and repeats its stop, continue or death on all descendants. It costs 6 MB a node and no idle CPU. It lags by one
scan of `/proc`, which is why `lookahead chaos` signals whole namespaces when it simulates a power loss.

**Pids.** A pid file goes stale, and after a reboot names a stranger. Each node holds a POSIX lock, and `F_GETLK` gives the
holder's pid. That also finds nodes started by systemd.

**Root.** PostgreSQL refuses root, and another user cannot reach a folder or a Python under a 0700 `/root`. A user namespace
would hide root from PostgreSQL while leaving it the owner of root's files, and containers often forbid it. The store changes
user and keeps `CAP_DAC_READ_SEARCH`. `access(2)` ignores that capability unless `no_setuid_fixup` is set too.

**Secrets.** etcd's peer port can only be closed with client certificates, and Patroni's password does not cover its GET
requests. Rather than files to issue and copy, the authority's key is derived from the secret, and each node signs its own
certificate. A machine needs `cluster.toml` and nothing else. The cost is that the secret cannot be rotated in place.

**Ports.** Ports from `bind(0)` lie in the range that the kernel gives to outgoing connections, so a dead node's port can be
taken before it restarts. They come from unused blocks of 32 below that range. At first a block was reserved only
while the command ran, and two test clusters did collide; now it is noted for as long as the cluster's folder exists.

A default cluster of 12 nodes was ready in 7.3 s on a busy 32-core machine, and in 16 s confined to two of its cores. Starting
again from existing disks took 5.6 s.
