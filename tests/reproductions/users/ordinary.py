"""A `lookahead` command that runs as an ordinary user, for the reproductions that root's rights would hide."""

import os
import site
import sys
from pathlib import Path

from common import LOOKAHEAD, Harness, must, run

NOBODY = ["setpriv", "--reuid=65534", "--regid=65534", "--clear-groups"]


def ordinary_lookahead(folder):
    """Under root, it runs this Python's packages as nobody. The system's Python stands in if nobody may not run this one."""
    if os.geteuid():
        return LOOKAHEAD
    pythons = os.path.realpath(sys.executable), f"/usr/bin/python3.{sys.version_info.minor}"
    if not (python := next((one for one in pythons if not run(*NOBODY, "env", one, "-c", "").returncode), None)):
        raise Harness("no Python of this version can be run by an ordinary user")
    must(run(python, "-m", "venv", "--without-pip", folder / "venv"))
    packages = next((folder / "venv").glob("lib/*/site-packages"))
    (packages / "ours.pth").write_text(f"import site; site.addsitedir({site.getsitepackages()[0]!r})\n")
    for place in folder, folder / "runs", folder / "home", folder / "tmp":
        place.mkdir(exist_ok=True)
        os.chown(place, 65534, 65534)
    command = Path(folder, "lookahead")
    settings = f"HOME={folder}/home TMPDIR={folder}/tmp PATH=/usr/local/bin:/usr/bin:/bin"
    command.write_text(f'#!/bin/sh\ncd /\nexec {" ".join(NOBODY)} env {settings} {folder}/venv/bin/python -P -m lookahead "$@"\n')
    command.chmod(0o755)
    must(run(command, "--version"))
    return str(command)
