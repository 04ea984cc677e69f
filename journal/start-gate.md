# The start gate

**Problem.** Any two of three replicas hold every acknowledged commit, unless one has forgotten. Let A and B acknowledge
while C is down, kill both, and bring back B with an old disk beside C: they elect a leader that lacks the commits.
`test_without_the_gate_the_same_faults_lose_commits` does this to real servers, and loses all five such commits.

## Store replicas

A mark outside the data folder could tell a swapped disk from a restart, and would let two restarted replicas go on
without the third. It was rejected: a restored snapshot of the whole machine brings back the mark too. Every start is
treated alike, as in Viewstamped Replication's recovery. The rules are in `cluster/rules.py`, with no I/O.

"Start only once the other two have committed without it" leaves a live primary stalled until *both* standbys are back.
So a returning standby may also follow the primary that holds etcd's key. It acknowledges at once, and is trusted to vote
when it has caught up.

Traps, from the sources of PostgreSQL and Patroni unless marked as seen:

- Patroni restarts a crashed primary as primary if the key still has its name, with no election. And crash recovery appends
  a checkpoint to the log, which forks an old copy on the *same* timeline. So the supervisor always starts PostgreSQL
  itself, as a standby, and Patroni adopts it later.
- The longest log is not the best. A deposed primary may have a long unacknowledged tail, so positions compare timelines first.
- PostgreSQL numbers a new timeline from its own files, so two elections can take the same number. Voters now promise the
  number, and the winner skips to it with empty history files.
- Seen: a deposed primary that had fetched the new timeline's history file refused to start, so it looked damaged and was
  copied whole at every failover. Removing history files beyond its own log lets it start, and `pg_rewind` then does the job.
- Seen: `pg_stat_wal_receiver.conninfo` is not quoted, so a space in the folder's name made a healthy standby unreadable.
- Seen: a woken primary called itself ready for a moment, from what its peers had said before it froze. `cluster ps` now
  compares the promises of all three. Once Patroni had demoted it, it did so again as a standby with a diverged log; ready now
  means on the primary's timeline.

## etcd

Gating etcd the same way needs the position of a stopped member's disk, and `--force-new-cluster` on the best one. But
with the vote above, no commit depends on what etcd holds, and Patroni publishes it all again. So a member never reuses its
disk: it rejoins as a new member, or all three found a new cluster. A member was voting again 0.6 s after it started.

## Evidence

| | Result |
|---|---|
| `tests/cluster/test_rules.py`: a model of three logs, 1,000 seeded schedules of 300 steps | No leader lacked a commit. Without the gate, one does. |
| `benchmarks/failover.py --mix 200`, PostgreSQL 15: 26 random pairs of kills, freezes, cuts and wipes | 45,092 commits, none lost, no operator |
| `--mix 240 --seed 1`, PostgreSQL 18 | 26 pairs, 42,583 commits, none lost, no operator |

The chaos command's full disks never reached PostgreSQL, whose log segment was already allocated. With forced segment
switches on a full 700 MB tmpfs (the primary, then all six nodes, then two nodes restarted on full disks), 42,888 commits
were acknowledged and none lost, and all nodes were ready within 1.5 s of getting room.

The cost is availability: with one replica down, restarting the primary stops commits until the third is running.
