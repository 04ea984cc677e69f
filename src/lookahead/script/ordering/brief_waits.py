"""Notices a wait that native code makes, however brief it is.

C code raises no event when it sleeps, or when it sends on a connection of its own and waits for the reply. But the
kernel counts each time that a thread gives up its core. If that count has risen between two calls, and nothing else
explains it, the thread has waited for something. A busy kernel also takes the core now and then, as at one of its own
locks, and counts that nowhere else. So the count is believed only once the script has something to wait with: native
code of its own, a pipe, a device, a socket or a child.
"""

from __future__ import annotations

import posix
import resource
import sys
from contextlib import suppress
from functools import lru_cache
from resource import getrusage  # Bound before the run replaces it with one that is recorded.
from types import BuiltinFunctionType, FunctionType, ModuleType

from lookahead.process import origin
from lookahead.process.threads import get_ident
from lookahead.script.files import raw
from lookahead.script.ordering import native_clients

TYPE_CHECKING = False
if TYPE_CHECKING:
    from types import FrameType

    from lookahead.script.link import Link

_THIS_THREAD = getattr(resource, "RUSAGE_THREAD", resource.RUSAGE_SELF)  # Only Linux has it, and looks ahead.
_RUNTIMES_OWN = "_cffi_backend", "cryptography", "msgpack"  # Every run has these, whatever its script imports.
_names_in = vars(ModuleType)["__dict__"].__get__  # Unlike `vars`, this does not make a lazy module load.
_DEFINED = type, FunctionType, BuiltinFunctionType
_has_means = _has_looked_up_wait = False
Reading = tuple[int, int, tuple[int, ...], int]
"""A thread, how often it has given up its core, the counts of the harmless things that also do that, and its reads."""


def read(link: Link) -> Reading:
    usage = getrusage(_THIS_THREAD)
    harmless = usage.ru_majflt, usage.ru_inblock, usage.ru_oublock, link.trail_kept, len(sys.modules)
    return get_ident(), usage.ru_nvcsw, harmless, _count_reads()


def _count_reads() -> int:
    """The thread's calls of `read` before this one, or 0 if no C code can be waiting by one that does not block."""
    if _has_looked_up_wait or _can_wait(len(sys.modules)):
        with suppress(OSError):
            fd = posix.open("/proc/thread-self/io", posix.O_RDONLY | raw.OURS)
            try:
                return int(posix.read(fd, 256).split()[5])
            finally:
                posix.close(fd)
    return 0


def has_waited_since(before: Reading, link: Link) -> bool:
    """The disk, imports, the saving of the trail and the GIL also take a thread's core.

    Then it cannot be told, and counts as a wait if the script has C code that names a way to wait.
    """
    thread, switches, harmless, reads = read(link)
    if thread == before[0] and reads > before[3] + 1:  # Also if the count has only just begun.
        return True
    if thread == before[0] and switches == before[1]:
        return False
    if _has_looked_up_wait or _can_wait(len(sys.modules)):
        return True
    is_clear = thread == before[0] and harmless == before[2] and not origin.other_threads()
    return is_clear and (_names_native_package() or _has_means)


@lru_cache(1)
def _can_wait(_module_count: int) -> bool:
    return native_clients.can_wait()


def note_means_to_wait() -> None:
    """Note that the script has got something on which C code can wait unseen."""
    global _has_means
    _has_means = True


def note_ctypes_lookup(frame: FrameType, name: object) -> None:
    """Note that the code in this frame, or whatever has called `ctypes` there, is getting a C function."""
    global _has_looked_up_wait
    while frame.f_back and str(frame.f_globals.get("__name__")).startswith("ctypes"):
        frame = frame.f_back
    if not str(frame.f_globals.get("__name__")).startswith("lookahead."):
        note_means_to_wait()
        _has_looked_up_wait |= str(name).endswith((*native_clients.WAITING, "poll", "read"))


def _names_native_package() -> bool:
    """Whether the user's own code has imported a package with native code, or something out of one.

    An HTTP client's or an SDK's native dependencies do not count. Nearly every script has those, and they only compute.
    """
    native, users = _survey(len(sys.modules))
    for module in users if native else ():
        for value in list(_names_in(sys.modules.get(module) or sys).values()):
            if issubclass(type(value), ModuleType):
                home = _names_in(value).get("__name__")
            else:
                home = value.__module__ if issubclass(type(value), _DEFINED) else type(value).__module__
            if str(home).partition(".")[0] in native:
                return True
    return False


@lru_cache(1)
def _survey(_module_count: int) -> tuple[set[str], list[str]]:
    """Return the packages that have native code of their own, other than Python's, and the user's modules."""
    native, users = {"cffi"} & sys.modules.keys(), []
    for name, module in sys.modules.copy().items():
        package = name.partition(".")[0]
        if package in sys.stdlib_module_names or package in _RUNTIMES_OWN or not issubclass(type(module), ModuleType):
            continue
        names = _names_in(module)
        path = str(names.get("__file__"))
        if "_cffi_backend" in names:  # cffi has written it.
            note_means_to_wait()
        if path.endswith(".so") and "/lib-dynload/" not in path:
            native.add(package)
        elif path.endswith(".py") and origin.is_users(path):
            users.append(name)
    return native, users


def has_kept_core_since(before: Reading) -> bool:
    """Whether the thread has surely not waited. Any time that it has lost was then taken by a virtual machine's host.

    A kernel that keeps no such count gives 0.
    """
    return get_ident() == before[0] and 0 < before[1] == getrusage(_THIS_THREAD).ru_nvcsw
