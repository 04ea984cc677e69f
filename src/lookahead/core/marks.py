"""The `tool` mark, and the switch through which marked calls reach whichever runtime is active."""

from __future__ import annotations

TYPE_CHECKING = False  # Under plain Python, importing the mark costs next to nothing.
if TYPE_CHECKING:
    from collections.abc import Callable, Iterable
    from typing import Any, Protocol, TypeVar, overload

    from lookahead.core.messages import Part, Request

    F = TypeVar("F", bound=Callable[..., Any])
    Resources = str | Iterable[str] | Callable[..., str | Iterable[str]] | None

    class Exchange(Protocol):
        """One HTTP response, as it arrives. The first part has a head or a failure."""

        def __next__(self) -> Part: ...
        def close(self) -> None: ...

    class Runtime(Protocol):
        """The real thread has one of these, and a shadow puts its own in its place."""

        def call(self, tool: Tool, args: tuple[Any, ...], kwargs: dict[str, Any]) -> Any:
            """Run a marked function."""

        def exchange(self, request: Request, direct: Callable[[], Exchange]) -> Exchange:
            """Answer an HTTP request. `direct` sends it through the script's own transport."""

        def sleep(self, seconds: float) -> None:
            """Stand in for `time.sleep`."""

        def call_id(self) -> str | None: ...


ANYTHING = ("",)
"""The resource that every other lies inside."""

_COROUTINE = 0x80

runtime: Runtime | None = None
find_run: Callable[[], None] | None = None
"""With no runtime, this is called for the first tool that has a quota. It may set one."""


class Tool:
    """A marked function. Its wrapper carries this as `__lookahead_tool__`."""

    __slots__ = ("function", "idempotent", "name", "prefetch", "quota", "reads", "writes")

    def __init__(
        self,
        function: Callable[..., Any],
        prefetch: bool,
        quota: str | None,
        reads: Resources,
        writes: Resources,
        idempotent: bool = False,
    ) -> None:
        self.idempotent = idempotent
        self.function, self.prefetch, self.quota, self.reads, self.writes = function, prefetch, quota, reads, writes
        self.name: str = getattr(function, "__qualname__", type(function).__qualname__)

    @property
    def reads_nothing(self) -> bool:
        """Whether the mark says so, with an empty `reads`."""
        return self.reads in ((), [])

    def layers(self) -> list[Any]:
        """The marked function, and those that it decorates."""
        layers = [self.function]
        while (inner := getattr(layers[-1], "__wrapped__", None)) is not None and inner not in layers:
            layers.append(inner)
        return layers

    def resources(self, args: tuple[Any, ...], kwargs: dict[str, Any]) -> tuple[str, ...]:
        """What this call reads if it may be prefetched, else what it writes."""
        mark = self.reads if self.prefetch else self.writes
        if mark is None:
            return () if self.prefetch else ANYTHING
        if not callable(mark):
            return _names(mark)
        if any(hasattr(type(value), "__next__") for value in (*args, *kwargs.values())):
            return ANYTHING  # The mark's function could use up an iterator or a file that is meant for the tool.
        return _names(mark(*args, **kwargs))


def _names(names: str | Iterable[str]) -> tuple[str, ...]:
    return (names,) if isinstance(names, str) else tuple(map(str, names))


def _runtime_for(quota: str | None) -> Runtime | None:
    """Apart from the wrapper, which cloudpickle copies to another process along with the globals that it uses."""
    global find_run
    if quota and find_run and runtime is None:
        find, find_run = find_run, None
        find()
    return runtime


def _wrap(marked: Tool) -> Callable[..., Any]:
    import functools

    @functools.wraps(marked.function)
    def wrapper(*args: Any, **kwargs: Any) -> Any:
        try:
            active = _runtime_for(marked.quota)
            return active.call(marked, args, kwargs) if active else marked.function(*args, **kwargs)
        except BaseException as error:
            hide_runtime_frames(error)
            raise

    @functools.wraps(marked.function)
    async def awaiting(*args: Any, **kwargs: Any) -> Any:
        try:
            return await wrapper(*args, **kwargs)
        except BaseException as error:
            hide_runtime_frames(error)
            raise

    for name, member in vars(type(marked.function)).items():  # Such as `cache_clear`.
        if callable(member) and not name.startswith("_") and not isinstance(marked.function, type):
            setattr(wrapper, name, getattr(marked.function, name))
    is_async = getattr(getattr(marked.function, "__code__", None), "co_flags", 0) & _COROUTINE  # Frameworks check.
    wrapper.__lookahead_tool__ = marked  # type: ignore[attr-defined]
    return awaiting if is_async else wrapper


def set_fields(error: BaseException, **fields: object) -> None:
    """Set them as the interpreter does, past any `__setattr__`. The script's class may be a frozen dataclass."""
    for name, value in fields.items():
        vars(BaseException)[name].__set__(error, value)


def hide_runtime_frames(error: BaseException) -> None:
    set_fields(error, __traceback__=without_runtime_frames(error.__traceback__))


def without_runtime_frames(traceback: Any) -> Any:
    """The traceback that plain Python would have given."""
    kept = []
    while traceback:
        if not traceback.tb_frame.f_globals.get("__name__", "").startswith("lookahead."):
            kept.append(traceback)
        traceback = traceback.tb_next
    for entry in reversed(kept):
        entry.tb_next, traceback = traceback, entry
    return traceback


if TYPE_CHECKING:

    @overload
    def tool(function: F, /) -> F: ...
    @overload
    def tool(
        *,
        prefetch: bool = False,
        quota: str | None = None,
        reads: Resources = None,
        writes: Resources = None,
        idempotent: bool = False,
        pure: bool = False,
    ) -> Callable[[F], F]: ...


def tool(
    function: Any = None,
    /,
    *,
    prefetch: bool = False,
    quota: str | None = None,
    reads: Resources = None,
    writes: Resources = None,
    idempotent: bool = False,
    pure: bool = False,
    **unknown: object,
) -> Any:
    """Mark a function that waits on the outside world. Under plain Python it stays as it is.

    prefetch: the call may start early, and may be made though the script never reaches it.
    quota: the name of the shared limit that the call counts against.
    reads: what the call must see after every earlier write: a name, several, or a function of its arguments.
    writes: what this side effect changes. With no `prefetch` and no `writes`, it may change anything.
    idempotent: if this side effect is cut short, a resume may make it again, under the same `call_id()`.
    pure: it only computes, from its arguments and constants, so another process may do that in advance.
    """
    for name in unknown:
        from lookahead.core.errors import likeliest

        options = "prefetch", "quota", "reads", "writes", "idempotent", "pure"
        meant = likeliest(name, options)
        hint = f"did you mean {meant}=?" if meant else f"its options are {', '.join(options[:-1])} and {options[-1]}"
        raise TypeError(f"@tool has no option {name!r}; {hint}")
    if pure and (prefetch or quota or idempotent or reads is not None or writes is not None):
        raise TypeError("a pure function makes no call: remove pure=True, or the other options")
    if prefetch and writes is not None:
        raise TypeError("a tool that writes cannot start early: remove prefetch=True or writes=")
    if not isinstance(quota, str | None):
        raise TypeError(f'quota takes a name, such as quota="model", not {quota!r}; set its size with --quota NAME=N')
    reads, writes = (mark if mark is None or callable(mark) else _names(mark) for mark in (reads, writes))

    def mark(function: Any) -> Any:
        if isinstance(function, (staticmethod, classmethod)):
            return type(function)(mark(function.__func__))
        if not callable(function):
            raise TypeError(f"@tool marks a function, not {function!r}; its options are keywords, as in prefetch=True")
        if pure:
            function.__lookahead_pure__ = True
            return function
        return _wrap(Tool(function, prefetch, quota, reads, writes, idempotent)) if _runtime_for(quota) else function

    return mark if function is None else mark(function)


def call_id() -> str | None:
    """An id for the tool call in progress that stays the same after a resume: use it as an idempotency key.

    None outside a tool, and under plain Python.
    """
    return runtime.call_id() if runtime else None
