"""Tells from a module's code whether it may read standard input. The word "input" in a text does not count."""

from __future__ import annotations

import re
import warnings

_MENTION = re.compile(
    rb"stdin|/fd/0|\b(input|fileinput|FileType|click|typer|getpass|rich\.prompt)\b|\b(open|fdopen|read|FileIO)\(\s*0\b"
)
_NAMES = frozenset({"stdin", "__stdin__", "fileinput", "FileType"})
_PATH = re.compile(r"/dev/stdin\b|(/dev|/proc/self)/fd/0\b")
_IN_A_COMMAND = re.compile(rf"^stdin$|{_PATH.pattern}|--[\w-]*stdin\b")
_IN_A_COMMENT = re.compile(rb"#.*\bstdin\b")  # The way to say so of a library that does the reading.
_OF_A_CHILD = frozenset({"write", "writelines", "flush", "close", "drain", "write_eof", "send"})


def names_stdin(word: str) -> bool:
    """Whether an argument or a variable is a path to standard input, as in `--in=/dev/stdin`, and not a text."""
    return bool(re.fullmatch(rf"(-[\w-]+=?|[\w-]+=)?@?({_PATH.pattern})", word))


def reads_stdin(source: bytes) -> bool:
    if not _MENTION.search(source):
        return False
    if _IN_A_COMMENT.search(source):
        return True
    import ast

    try:
        with warnings.catch_warnings(action="ignore"):
            nodes = list(ast.walk(ast.parse(source)))
    except (SyntaxError, ValueError, RecursionError):  # The runners' Python may be a later one.
        return True
    written = {node.value for node in nodes if isinstance(node, ast.Attribute) and node.attr in _OF_A_CHILD}
    is_variable = any(
        (isinstance(node, ast.arg) and node.arg == "input")
        or (isinstance(node, ast.Name) and node.id == "input" and isinstance(node.ctx, ast.Store))
        for node in nodes
    )
    for node in nodes:
        match node:
            case ast.Call(func=ast.Name(id="input") | ast.Attribute(attr="input")):
                return True
            case ast.Attribute(value=ast.Name(id="click" | "typer"), attr="confirm" | "prompt" | "File"):
                return True
            case ast.Call(func=ast.Name(id="getpass") | ast.Attribute(attr="getpass")):
                return True
            case ast.ImportFrom(module="rich.prompt") | ast.alias(name="rich.prompt"):
                return True
            case ast.Name(id="input") if not is_variable:
                return True
            case ast.Name(id=name) | ast.Attribute(attr=name) | ast.alias(name=name) | ast.ImportFrom(module=name) if (
                name in _NAMES and node not in written
            ):
                return True
            case ast.Call(func=ast.Name(id=name) | ast.Attribute(attr=name), args=[ast.Constant(value=0), *_]) if (
                name in ("open", "fdopen", "read", "FileIO")
            ):
                return True
            case ast.Constant(value=str(text)) if _IN_A_COMMAND.search(text):
                return True
    return False
