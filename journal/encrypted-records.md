# Encrypting records whole

**Problem.** Finding secrets by name missed passwords in URLs and files, and the seed of `secrets`. It also rewrote data that
equalled a setting such as `MAX_TOKENS`.

**Rule.** Records are encrypted with AES-GCM, whatever they hold. Names now serve only to let a key be rotated.

| Where | Key | Unit |
|---|---|---|
| A cluster's store | From the cluster's secret | A row, but for output, which the store cuts by offsets |
| A local run | `~/.config/lookahead/key` | One write to the trail or a log, a row, or a piece of a copied file |

- A key beside the records would protect no copy of them. A key elsewhere can be lost first, as when a container's home goes and
  its volume stays. So the key is in the state folder if that is on another disk.
- Gateways of 0.2.0 cannot read such rows. A step that needs a stop would have ended rolling upgrades, so encryption begins when
  the last of them has gone.
- Nonces come from the real `os.urandom`. The script's stand-in for it repeats on a resume.
- Seen: a query that was added meanwhile read rows without decrypting them, and every `cancel` failed until it did.
- The cost to a local run is the import of `cryptography`, about 28 ms on a loaded machine with the standard modules that it needs,
  and 37 bytes for each write.
