"""Notices a wait that native code makes, however brief it is.

C code raises no event when it sleeps, or when it sends on a connection of its own and waits for the reply. But the
kernel counts each time that a thread gives up its core. If that count has risen between two calls, and nothing else
explains it, the thread has waited for something.
"""

from __future__ import annotations

import resource
from resource import getrusage  # Bound before the run replaces it with one that is recorded.

from lookahead.core.threads import get_ident
from lookahead.script import origin

TYPE_CHECKING = False
if TYPE_CHECKING:
    from lookahead.script.link import Link

_THIS_THREAD = getattr(resource, "RUSAGE_THREAD", resource.RUSAGE_SELF)  # Only Linux has it, and looks ahead.
Reading = tuple[int, int, tuple[int, ...]]
"""A thread, how often it has given up its core, and the counts of the harmless things that also make it do so."""


def read(link: Link) -> Reading:
    usage = getrusage(_THIS_THREAD)
    return get_ident(), usage.ru_nvcsw, (usage.ru_majflt, usage.ru_inblock, usage.ru_oublock, link.trail_kept)


def has_waited_since(before: Reading, link: Link) -> bool:
    """The disk, the saving of the trail and the GIL also take a thread's core, so with those it cannot be told."""
    thread, switches, harmless = read(link)
    return thread == before[0] and switches > before[1] and harmless == before[2] and not origin.other_threads()


def has_kept_core_since(before: Reading) -> bool:
    """Whether the thread has surely not waited. Any time that it has lost was then taken by a virtual machine's host.

    A kernel that keeps no such count gives 0.
    """
    return get_ident() == before[0] and 0 < before[1] == getrusage(_THIS_THREAD).ru_nvcsw
