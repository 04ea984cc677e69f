"""A closed tool's value is taken from a fork only if the call would have given just that."""

import collections
import gc
import json
import os
import pickle
import random
import re
import socket
import subprocess
import sys
from operator import setitem as put

import pymysql
import pytest

from lookahead.core import chance
from lookahead.core.marks import Tool
from lookahead.purity import closed, library_state
from lookahead.purity.inputs import Inputs

NOTHING = tuple("no")


def tool_of(function):
    return Tool(function, True, None, None, None)


def in_fork(function, *args, **kwargs):
    """What a fork answers, from its own copies of the arguments and the globals."""
    tool = tool_of(function)
    packed, asked = closed.pack_call(tool, args, kwargs), closed.digest_of(tool, args, kwargs)
    reading, writing = os.pipe()
    if not (child := os.fork()):
        try:
            gc.freeze()  # Collecting other tests' garbage may warn.
            sys.setrecursionlimit(10_000)
            os.write(writing, closed.run_packed(packed, asked) or b"")
        finally:
            os._exit(0)
    os.close(writing)
    with open(reading, "rb") as pipe:
        answer = pipe.read()
    os.waitpid(child, 0)
    return answer


def pick(drafts):
    return {"best": max(drafts, key=len) if drafts else NOTHING}


@pytest.mark.parametrize("drafts", [["one", "the longest"], []])
def test_a_part_of_the_inputs_comes_back_as_itself(drafts):
    answer = in_fork(pick, drafts)
    assert closed.value_in(answer, tool_of(pick), (drafts,), {})["best"] is pick(drafts)["best"]
    assert pickle.loads(answer) == pick(drafts)


def test_the_key_covers_parameter_names_and_which_arguments_are_one():
    def key(function, *args, **kwargs):
        return closed.digest_of(tool_of(function), args, kwargs)

    assert key(lambda old, new: old, old=1, new=2) != key(lambda new, old: new, old=1, new=2)
    first, second = "text text".split()
    assert key(lambda a, b: a is b, first, first) != key(lambda a, b: a is b, first, second)


def descend(depth):
    return depth and descend(depth - 1)


def dive(depth):
    return descend(depth)


def warns(text):
    return re.compile("[[a]" + text).pattern


def test_work_that_goes_deep_or_warns_is_left_to_the_script():
    assert in_fork(dive, 50) and not in_fork(dive, 2000) and not in_fork(warns, "b")


def test_nothing_is_taken_near_the_recursion_limit():
    def has_room(depth):
        return has_room(depth - 1) if depth else closed.has_room(tool)

    closed.why_not(tool := tool_of(descend))
    assert has_room(0) and not has_room(sys.getrecursionlimit() - 400)


def test_the_key_of_a_tool_that_connects_covers_the_default_timeout():
    tool, before = tool_of(lambda port: socket.create_connection(("127.0.0.1", port))), socket.getdefaulttimeout()
    key = closed.digest_of(tool, (1,), {})
    socket.setdefaulttimeout(0.25)
    try:
        assert None is not key != closed.digest_of(tool, (1,), {})
    finally:
        socket.setdefaulttimeout(before)


COUNTS = {"a": 1}


def takes_away(word):
    collections.Counter.subtract(COUNTS, [word])


def stores(word):
    put(COUNTS, word, 1)


def fails_by_chance(word):
    if random.random() < 0.5:
        raise TimeoutError(word)


@pytest.mark.parametrize("function", [takes_away, stores, fails_by_chance])
def test_a_tool_that_changes_a_global_or_fails_by_chance_is_not_closed(function, monkeypatch):
    monkeypatch.setattr(chance, "is_free", lambda: True)  # The test runner has threads.
    assert closed.digest_of(tool_of(function), ("a",), {}) is None


def test_the_key_says_which_helper_a_second_name_stands_for():
    names = {"__name__": "script"}
    exec(compile("one, two = lambda: 1, lambda: 2\ndef f(): return one(), two(), again()", "script.py", "exec"), names)
    keys = {names.update(again=names[name]) or closed.digest_of(tool_of(names["f"]), (), {}) for name in ("one", "two")}
    assert len(keys - {None}) == 2


RENDER = """
import functools, json, socket, string, textwrap

@tool(prefetch=True)
def render(word):
    port = int(URL.rpartition(":")[2])
    with socket.create_connection(("127.0.0.1", port)) as link:
        link.sendall(b"GET /render HTTP/1.0\\r\\n\\r\\n")
        link.makefile("rb").read()
    return json.dumps({word: [1, 2]}), string.Template("$a $b").safe_substitute(a=1), textwrap.fill("a-b " * 30)

ask("first")
"""


@pytest.mark.parametrize(
    "change",
    [
        "json._default_encoder.ensure_ascii = False",
        "json._default_encoder = json.JSONEncoder(indent=1)",
        "json.JSONEncoder.item_separator = ';'",
        "json.dumps.__kwdefaults__['ensure_ascii'] = False",
        "json.JSONEncoder.encode = lambda self, value: json.encoder.encode_basestring(str(value))",
        "string.Template.safe_substitute = lambda self, **values: 'mine'",
        "textwrap.fill.__defaults__ = (20,)",
        "resolve = socket.getaddrinfo; socket.getaddrinfo = lambda *args: print('resolving') or resolve(*args)",
    ],
)
def test_a_closed_tool_sees_what_the_script_has_changed_in_a_library(world, change):
    """The shadow does not see the change, which a side effect makes."""
    world.awaits = lambda: world.sent("/render")
    world.same(f"{RENDER}tool(writes='other')(lambda: exec({change!r}, globals()))()\nprint(render('é'))")


def dumps(value):
    return json.dumps(value)


def test_the_key_of_pure_work_covers_the_default_encoder(monkeypatch):
    key = Inputs(dumps, ((1,),)).key
    assert dumps(1) and Inputs(dumps, ((1,),)).key == key
    monkeypatch.setattr(json.JSONEncoder, "item_separator", ";")
    assert Inputs(dumps, ((1,),)).key != key


def test_libraries_are_walked_again_only_once_they_have_changed(monkeypatch):
    tool, walks = tool_of(lambda text: json.dumps(re.sub("a", "b", text))), []
    key, walk = closed.digest_of(tool, ("a",), {}), library_state._Walk
    monkeypatch.setattr(library_state, "_Walk", lambda *args: walks.append(args) or walk(*args))
    tool.function("a")
    assert None is not key == closed.digest_of(tool, ("a",), {}) and not walks
    monkeypatch.setattr(re.sub, "__defaults__", (1, 0))
    assert closed.digest_of(tool, ("a",), {}) != key and len(walks) == 1


def test_the_key_of_a_tool_that_connects_covers_its_drivers_table_of_types(monkeypatch):
    tool = tool_of(lambda port: pymysql.connect(port=port))
    key = closed.digest_of(tool, (1,), {})
    monkeypatch.setitem(pymysql.converters.conversions, pymysql.FIELD_TYPE.NEWDECIMAL, float)
    assert None is not key != closed.digest_of(tool, (1,), {})


def test_a_file_in_memory_can_be_made_where_os_has_no_function_for_it():
    """As in conda's builds of Python."""
    source = "import os; vars(os).pop('memfd_create', 0); import lookahead.core.memory_files as m\n"
    source += "os.write(m.create('a'), b'b')"
    subprocess.run([sys.executable, "-c", source], check=True)
