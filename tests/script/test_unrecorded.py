"""A body that sends by a way that is not recorded cannot run again, and one that reads such an input may differ."""

import socket
import threading

import pytest

PRELUDE = """
import socket

def send(text):
    with socket.create_connection(("127.0.0.1", int(os.environ["PORT"]))) as connection:
        connection.sendall(f"{text}\\n".encode())
        return connection.makefile().readline().strip()
"""


@pytest.fixture
def heard(attempts, monkeypatch):
    """The lines that a server on a bare socket has got. It answers each with its number."""
    lines = []

    def serve():
        while True:
            try:
                connection, _ = listener.accept()
            except OSError:
                return
            with connection, connection.makefile() as reader:
                lines.append(reader.readline().strip())
                connection.sendall(b"answer %d\n" % len(lines))

    with socket.create_server(("127.0.0.1", 0)) as listener:
        monkeypatch.setenv("PORT", str(listener.getsockname()[1]))
        threading.Thread(target=serve, daemon=True).start()
        yield lines
        listener.shutdown(socket.SHUT_RDWR)


def write(attempts, setup, body, shown="results", mark=""):
    calls = "results = []\nfor k in 1, 2, 3:\n    results.append(act(k))\n    crash(k)\n"
    attempts.write(f"{PRELUDE}\n{setup}\n@tool{mark}\ndef act(k):\n    {body}\n{calls}print({shown})")


def test_one_that_changed_nothing_is_skipped_with_its_prints_and_its_shared_objects(attempts, heard):
    body = "print('sending', k)\n    return send(k), rows[k], [[]] * 2"
    shown = "[one[0] for one in results], results[0][1] is rows[1], results[0][2][0] is results[0][2][1]"
    write(attempts, "rows = [[n] for n in range(900)]", body, shown)
    attempts.crash(2)
    assert attempts.finish() == "sending 1\nsending 2\nsending 3\n['answer 1', 'answer 2', 'answer 3'] True True\n"
    assert heard == ["1", "2", "3"]


def test_so_is_one_that_raised_or_yielded(attempts, heard):
    attempts.write(
        PRELUDE
        + """
import traceback

class Refused(OSError):
    def __init__(self, code, *, why):
        super().__init__(code, why)
        self.why = why

@tool
def act():
    try:
        {}["key"]
    except KeyError as error:
        raise Refused(13, why=send("act")) from error

@tool
def both():
    yield from map(send, "ab")

try:
    act()
except Refused as error:
    print(error.errno, error.why, traceback.format_exc(), list(both()), flush=True)
crash()
"""
    )
    assert attempts.crash().stdout == attempts.finish()
    assert heard == ["act", "a", "b"]


@pytest.mark.parametrize(
    ("setup", "body", "reason"),
    [
        ("seen = []", "seen.append(send(k))", "changed the script's data"),
        ("class Agent:\n    n = 0", "Agent.n += 1; send(k)", "changed the script's data"),
        ("import hashlib; seen = hashlib.md5()", "seen.update(send(k).encode())", "a HASH"),
        ("rows = [[] for _ in range(200_000)]", "rows[k].append(send(k))", "too much data"),
        ("import random", "send(k); return random.random()", "`random`"),
        ("", "os.environ['LAST'] = send(k)", "the environment"),
        ("import numpy", "send(k); numpy.seterr(all='ignore')", "inside numpy"),
        ("", "import atexit; send(k); atexit.register(print)", "inside atexit"),
        ("", "send(k); sys.setswitchinterval(0.5)", "may have changed something inside"),
        ("import threading", "return send(k), threading.Lock()", "cannot be saved"),
    ],
)
def test_one_that_may_have_changed_more_than_its_result_parks(attempts, heard, setup, body, reason):
    write(attempts, setup, body)
    attempts.crash(2)
    assert reason in attempts.park() and heard == ["1", "2"]


def test_one_that_was_cut_short_parks_unless_it_is_idempotent(attempts, heard):
    body = "answer = send(k); k == 2 and crash('inside'); return answer"
    write(attempts, "", body)
    attempts.crash("inside")
    assert "act(2) was cut short" in attempts.park() and heard == ["1", "2"]
    write(attempts, "", body, mark="(idempotent=True)")
    assert attempts.finish() == "['answer 1', 'answer 3', 'answer 4']\n"


def test_a_skipped_call_must_have_arguments_of_the_same_content(attempts, heard):
    attempts.write(
        PRELUDE
        + """
class Order:
    def __init__(self, amount):
        self.lines = [{"amount": amount}]

tool(lambda order: send(order.lines))(Order(5 if "CRASH" in os.environ else 500))
crash()
"""
    )
    attempts.crash()
    assert "hold other values" in attempts.park() and len(heard) == 1


def test_a_read_that_makes_no_request_keeps_its_result(attempts):
    attempts.write(
        """
        import ctypes

        @tool(prefetch=True)
        def sample(prompt):
            time.sleep(0.02)
            return {"prompt": prompt, "draw": ctypes.CDLL(None).getpid()}

        print([sample("same") for _ in range(3)], flush=True)
        crash()
        """
    )
    assert attempts.crash().stdout == attempts.finish()


@pytest.mark.parametrize("size", [0, 90_000])
def test_a_body_that_now_leaves_other_values_in_the_data_parks(attempts, size):
    write(attempts, f"seen = [0] * {size}", "note(k); seen.append(os.getpid())", "seen")
    attempts.crash(2)
    assert "left other values" in attempts.park() and attempts.notes() == ["1", "2"]


def test_addresses_and_rotated_secrets_are_no_difference(attempts):
    body = "seen.append((repr(object()), id(seen), os.times()[4], 'Bearer ' + os.environ['SOME_KEY']))"
    write(attempts, "seen = []", body, "len(seen)")
    assert attempts.run(env={"CRASH": "2", "SOME_KEY": "the old one"}).code == -9
    assert attempts.finish(env={"SOME_KEY": "the new one"}) == "3\n"


def test_tools_may_recurse_as_deeply_as_under_plain_python(scripts):
    source = """
        import sys
        from lookahead import tool

        @tool
        def depth(n):
            return n and 1 + depth(n - 1)

        def plain(n):
            return plain(n - 1) if n else depth(1)

        print(depth(950), plain(970), tool(sys.getrecursionlimit)())
        try:
            depth(5000)
        except RecursionError:
            print("too deep", sys.getrecursionlimit())
        """
    assert scripts.same(scripts.write(source)).stdout == "950 1 1000\ntoo deep 1000\n"


def test_a_tools_warnings_and_logs_name_its_caller(scripts):
    source = """
        import logging, sys, warnings
        from lookahead import tool
        logging.basicConfig(format="%(funcName)s %(lineno)s", stream=sys.stdout)
        warnings.showwarning = lambda message, kind, file, line, *_: print(message, file == __file__, line)

        @tool
        def old():
            warnings.warn("old", stacklevel=2), logging.error("", stacklevel=2)

        def main():
            old(), old()
            old()

        main()
        """
    assert scripts.same(scripts.write(source)).stdout.count("old True") == 2


def test_the_filters_see_a_tools_warning_as_its_callers(scripts):
    scripts.write("import warnings\nwarnings.warn('imported', DeprecationWarning, stacklevel=2)", "aged.py")
    source = """
        import asyncio, os, sys, traceback, warnings
        from lookahead import tool
        warnings.showwarning = lambda message, kind, file, line, *_: print(message, os.path.basename(file), line)

        def old(level, **options):
            warnings.warn(f"level {level} {len(options)}", DeprecationWarning, level, **options)

        async def later():
            old(3)

        async def main():
            await tool(later)()

        def call(level, mark):
            mark(old)(level)

        import aged
        asyncio.run(main())
        for mark in tool, tool(prefetch=True):
            for level in range(4):
                call(level, mark)
        warnings.simplefilter("always")
        call(4, tool)
        if sys.version_info >= (3, 12):
            tool(old)(1, skip_file_prefixes=("/nowhere",))
        warnings.filterwarnings("error", module="__main__")
        try:
            call(2, tool)
        except DeprecationWarning as error:
            print([frame.name for frame in traceback.extract_tb(error.__traceback__)])

        class Late:
            def __del__(self, warn=warnings.warn, write=__import__("posix").write, kind=ResourceWarning):
                warn("late", kind), write(1, b"warned\\n")

        warnings.simplefilter("ignore")
        sys.late = Late()
        """
    assert "level 2 0 script.py 15" in scripts.same(scripts.write(source)).stdout


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="what a bare socket gave is not recorded")
def test_a_read_that_cannot_be_skipped_is_not_made_again(attempts, heard):
    attempts.write(PRELUDE + "seen = []\ntool(prefetch=True)(lambda: seen.append(send('ask')))(), crash()")
    attempts.crash(), attempts.run()
    assert len(heard) == 1
