"""Room for a whole stack of frames in one chunk of memory.

CPython keeps frames in chunks of 16 KB, and maps and unmaps one whenever a call crosses the end of another. A hot loop
at that depth pays a page fault for each call, and the runtime's own frames change which loop that is.
"""

from __future__ import annotations

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable
    from typing import Any, TypeVar

    _Function = TypeVar("_Function", bound=Callable[..., Any])


def with_room(function: _Function) -> _Function:
    """Have its frame claim just over 256 KB, which it never touches. Its chunk then has as much again for the rest."""
    function.__code__ = function.__code__.replace(co_stacksize=33_000)
    return function
