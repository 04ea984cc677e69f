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

## Copies that stay in clear

These were weighed, and not built.

| Copy | Why it is not encrypted |
|---|---|
| A file that a clean-up removes | It is kept as a hard link, so that it gets its inode back, by which an open handle is matched. An encrypted copy would be another file. |
| A file over 1 MiB | Replay may open the copy in place of the file, so it would have to be decrypted into the same folder first. |
| A file that C code overwrites on replay | It could be. It is there only while replay lasts, unless that crashes, so the gain was not worth a change to how files are put back. |
