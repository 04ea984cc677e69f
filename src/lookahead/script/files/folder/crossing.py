"""A team's folder, its /tmp and each shared folder are mounts of their own, and the kernel renames nothing between two.

Outside the sandbox they are commonly on one disk, where a script can rename a temporary file into place.
"""

from __future__ import annotations

import os
import posix
import shutil

from lookahead.script.files import raw, trees
from lookahead.script.files.folder.saving import OpenFiles

TYPE_CHECKING = False
if TYPE_CHECKING:
    from lookahead.script.files.handles import Handles


def move(source: str, target: str, handles: Handles, refusal: OSError) -> None:
    """Make by a copy the rename that has met with this `refusal`. The target appears whole and at once.

    The refusal stands if C code is writing there, or the script works there, since neither would follow a copy.
    """
    inodes = {found.st_ino for path in (source, *trees.scan([source])) if (found := raw.status(path, follow=False))}
    if inodes & OpenFiles(handles).by_c or (posix.getcwd() + "/").startswith(source + "/"):
        raise refusal
    copy = f"{os.path.dirname(target)}/.lookahead-{posix.getpid()}-moving"
    try:
        if os.path.isdir(source) and not os.path.islink(source):
            shutil.copytree(source, copy, symlinks=True)
        else:
            shutil.copy2(source, copy, follow_symlinks=False)
        posix.rename(copy, target)
    except OSError as error:
        raw.remove(copy)
        number = error.errno or refusal.errno or 0
        raise OSError(number, os.strerror(number), refusal.filename, None, refusal.filename2) from None
    for handle in handles.all():
        if (handle.path + "/").startswith(source + "/") and handle.scratch < 0:
            handle.path = target + (path := handle.path)[len(source) :]
            handles.reopen(handle)
            handle.path = path  # `Handles.renamed` follows.
    raw.remove(source)
