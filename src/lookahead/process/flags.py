"""Linux's numbers for what older builds of Python by conda have no names for. Elsewhere the `open` flags match none."""

import os
import sys

_IS_LINUX = sys.platform == "linux"
O_PATH = 0o10000000 * _IS_LINUX
O_NOATIME = 0o1000000 * _IS_LINUX
O_TMPFILE = 0o20000000 | os.O_DIRECTORY if _IS_LINUX else -1
F_OFD_GETLK = 36 if _IS_LINUX else -1
F_SETPIPE_SZ = 1031
GRND_NONBLOCK = 1
