# Rotating the secret

Every key derived from the one secret, so a leak meant a new cluster, and the loss of its runs.

## Where the wrapped keys are

| Option | Why not, or why |
|---|---|
| Encrypt everything again at a rotation | It rewrites the whole store, and no backup. |
| A table in the store | Runners seal files and derive their folders' paths, and clients salt a folder's hash. Neither talks to the store, so both protocols would change. A backup would hold its keys under the old secret, which would have to be kept. |
| **`keys` in cluster.toml** | It changes in one rename with the secret. Today's file opens every earlier backup. |

Wrapping a key beside its secret hides nothing while they share a file. It lets the secret move elsewhere later, and makes a secret that was edited by hand an
error in place of a store that seems empty. A team's key can be a row that a data key seals.

Data key 1 is the first secret, so no stored byte changes, and a file that was never rotated is still read by earlier releases. Folder paths and the salt stay on key 1: a resumed
script must see the same paths, and a repeated submit the same hash. The search index has a word under the key of its day, and a query tries each.

## The store's password

Nodes could accept two secrets for a while, and rotate with no stop. But that is two authorities in etcd, Patroni and every gate, and two roles in PostgreSQL, for a command
that is run after a leak, when the old secret should stop working at once. So the nodes restart, and unfinished runs resume.

The new secret is on the disk before the password changes, and in cluster.toml only after two replicas accept it. A second try asks the replicas which
password they have, so it needs no note of how far the first got.

## Killing it

A model that had not written the command killed it after each step. That found four faults, and each has a test in `test_rotation_faults.py`.

| What happened | Cause | Now |
|---|---|---|
| The second try reported success, and left the gateways stopped. | It restarted the nodes that ran as it began. | A note lists those that ran before the first try. |
| The store could commit no more, and a second try did not help. | The password changed just after an election, before the standbys had connected. They log in with the old one, and learn the new one only from the log. | It changes only while standbys stream, and is changed back if none does. |
| A data key was lost. | A try failed on one machine, and the operator rotated on another. The next rotation on the first used the keys that it had saved, which lacked that one. | Saved keys are used only under the secret that they were to replace. |
| A script read the new secret, in a folder that `init` had not made. | Scripts ran on while the files were written. | Runners stop first, and the saved secret is covered too. |

After that, eight kills at random moments, with a script that made 248 side effects meanwhile, repeated none and needed one more try each.
