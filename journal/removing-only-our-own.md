# Removing only what we made

Any folder that a user names may hold other things: the state folder, a node's `data`, a runner's `--data`, a chain's parent.
So a tree is removed only if this process made it, its name has the product's prefix, or its content proves it ours.

| Removal | Proof |
|---|---|
| A local run | Its record, or a `launch` that names this folder. **Had none.** |
| `deleted`, uploads, unfinished installs, scratch servers | A prefix with `lookahead`. **Had none.** |
| An install; a cached shipped folder; a local batch | A name that is a digest, with `site-packages` or `batch.db` in the folders. **Had none.** |
| A node's `postgres` and `etcd` | The node's `settings`, which it makes first. If they are there without it, the node refuses to start. **Had none:** `data = "/var/lib"` would have deleted `/var/lib/etcd`. |
| A run's folder on a runner | The prefix, the owner and a lock |
| An archive's chain | A number, with `base.tar` and `log` in it. Its draft is `chains/new`. |
| Drafts of a retry or batch, `verify`'s folders, an upload's own folder, the disks of `chaos` | Made by this process or its parent |

Refusing any data folder that is not empty was not chosen: a mount point has `lost+found`, and released clusters have no mark.
