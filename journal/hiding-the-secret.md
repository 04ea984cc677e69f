# Keeping scripts from the cluster's secret

## A runner with no namespace

It logged a warning and ran scripts that could read the secret, which is the default in Docker. Now it refuses to start, unless
`trust_scripts` is set. The setting only permits: a runner that can hide the secret still does.

A script under root can undo the hiding. Dropping capabilities would not end that, since root owns the disk's device and the
files that the machine runs, and it would break scripts that mount. Such scripts need a user of their own.

## A file that is replaced

Linux detaches a mount from a file that another namespace renames something over, so a cover on `cluster.toml` lasts only until the
next save. A cover on its folder stays, but no new name can be made in that folder. It was used only while the folder held nothing
else. Now it is used for every folder that `up` or `init` made, with the other entries mounted back, less copies of the file.

That leaves a folder that was there before, such as a home folder. These ways were weighed:

| Way | Why not |
|---|---|
| Cover it as well | Scripts could make no file there. Under the earlier guide it is their home. |
| Move the secret to a folder of its own | The manual tells people to copy and back up `cluster.toml` alone. Such a copy would lack the key to the backups. |
| Move the file, and leave a link | `rsync -a` and `tar` would save only the link, and `sed -i` or `install` would put a bare file back. |
| Cover it again when it changes | There is a gap, and an editor's temporary copy is in clear beside it anyway. |

A later attempt built one more. The script's namespace got an overlay on the folder, with the folder itself as its upper layer, and the cover went on the overlay's
`cluster.toml`. A rename outside does not reach that name, so the replaced file stayed empty, and the script's new files landed in the real folder. It failed for another reason,
on ext4 and on tmpfs alike. The overlay does not notice what others do below it. The script went on reading the old text of a file that had been replaced, and never saw a file that
it had once looked for in vain. That trades a leak for wrong answers. An editor's `cluster.toml~` could also still be read.

No way can close this while scripts may make and read files in the folder, since a copy under a new name looks like any file of theirs. The one replacement that
brings a new secret is a rotation, and that now stops the runners before it writes.

So the first way was taken after all: every such folder is covered, unless `trust_scripts` is set. Refusing to start there would have kept an upgraded cluster's runners down.
