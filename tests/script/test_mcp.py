"""An MCP server on stdio that a resume starts again, with the `mcp` package on both sides."""

import pytest

SERVER = """
import os, signal, sys, anyio
from mcp.server.mcpserver import MCPServer

print(os.environ.get("BANNER", ""), end="", flush=True)
server, waiting = MCPServer("mailer"), []

@server.tool(annotations={"readOnlyHint": bool(os.environ.get("READS_ONLY"))})
async def mail(to: str) -> str:
    with open(os.environ["NOTES"], "a") as notes:
        print(to, file=notes)
    if to in (hung := os.environ.get("HANGS", "").split()):
        waiting.append(to)
        if len(waiting) == len(hung) and (number := os.environ.get("SIGNAL")):
            os.kill(int(os.environ["CLIENT"]), int(number))
        await anyio.sleep_forever()
    return f"sent to {to}"

@server.tool(annotations={"readOnlyHint": True})
async def await_hung() -> str:
    while not waiting:
        await anyio.sleep(0.01)
    return "hung"

server.run()
"""
CLIENT = """
import asyncio, mcp

async def work():
    env = dict(os.environ, CLIENT=str(os.getpid()), READS_ONLY="{reads_only}")
    server = mcp.StdioServerParameters(command=sys.executable, args=[os.path.dirname(__file__) + "/server.py"], env=env)
    async with mcp.Client(server, {options}) as client:
        async def mail(to):
            return (await client.call_tool("mail", dict(to=to))).content[0].text
        {calls}

asyncio.run({mark}(work)())
"""
IN_TURN = 'print(await mail("ann")), print(await mail("bob")), crash(), print(await mail("cy"))'
ALL_SENT = "sent to ann\nsent to bob\nsent to cy\n"


def write(attempts, calls=IN_TURN, options="", mark="", reads_only="yes"):
    attempts.scripts.write(SERVER, "server.py")
    attempts.write(CLIENT.format(calls=calls, options=options, mark=mark, reads_only=reads_only))


@pytest.mark.parametrize(
    ("options", "banner"), [("", ""), ("mode='legacy'", "mailer 1.0\n"), ("mode='2026-07-28'", "")]
)
def test_no_answered_call_is_sent_again_and_the_park_tells_of_the_lost_state(attempts, options, banner):
    write(attempts, options=options)
    assert attempts.run(env={"CRASH": "", "BANNER": banner}).code == -9
    assert "state that those left in its memory is lost" in attempts.park()
    assert attempts.settle("--not-done", env={"BANNER": banner}).stdout == ALL_SENT
    assert attempts.notes() == ["ann", "bob", "cy"]


def test_a_server_that_an_idempotent_tool_has_started_parks_only_for_an_unanswered_call(attempts):
    write(attempts, mark="tool(idempotent=True)")
    attempts.crash()
    assert attempts.run(env={"HANGS": "cy", "SIGNAL": "9"}).code == -9
    assert '"to": "cy"' in attempts.park()
    assert attempts.settle("--done", "--value", '"sent to cy"').stdout == ALL_SENT
    assert attempts.notes() == ["ann", "bob", "cy"]


@pytest.mark.parametrize("signal", [9, 2], ids=["killed", "ctrl-c"])
def test_the_operator_is_asked_about_each_unanswered_call_before_any_is_sent(attempts, signal):
    calls = 'print(await mail("ann")), print(*await asyncio.gather(mail("bob"), mail("cy")), sep="\\n")'
    write(attempts, calls)
    assert attempts.run(env={"HANGS": "bob cy", "SIGNAL": str(signal)}).code == -signal
    assert "not done" in attempts.park()
    assert '"to": "bob"' in attempts.settle("--not-done").stderr
    assert '"to": "cy"' in attempts.settle("--not-done").stderr
    assert sorted(attempts.notes()) == ["ann", "bob", "cy"]
    assert attempts.settle("--done", "--value", '"sent to cy"').stdout == ALL_SENT
    assert sorted(attempts.notes()) == ["ann", "bob", "bob", "cy"]


def test_a_settlement_does_not_cover_a_second_crash_in_the_same_call(attempts):
    write(attempts, options="mode='2026-07-28'", mark="tool(idempotent=True)")
    hangs = {"HANGS": "ann", "SIGNAL": "9"}
    assert attempts.run(env=hangs).code == -9
    assert '"to": "ann"' in attempts.park()
    assert attempts.settle("--not-done", env=hangs).code not in (0, 75)
    assert '"to": "ann"' in attempts.park()
    assert attempts.notes() == ["ann", "ann"]


def test_a_call_that_the_script_had_cancelled_is_not_sent_again(attempts):
    calls = """slow = asyncio.create_task(mail("ann"))
        await asyncio.sleep(0), await client.call_tool("await_hung", {})
        slow.cancel(), await asyncio.wait([slow])
        print(await mail("bob")), crash(), print(await mail("cy"))"""
    write(attempts, calls, mark="tool(idempotent=True)")
    assert attempts.run(env={"CRASH": "", "HANGS": "ann"}).code == -9
    assert attempts.finish() == "sent to bob\nsent to cy\n"
    assert attempts.notes() == ["ann", "bob", "cy"]


def test_a_server_that_a_failed_attempt_had_closed_goes_on_through_further_crashes(attempts):
    write(attempts, IN_TURN.replace(", ", ', 1 / int(os.environ.get("BY", 1)), ', 1))
    assert attempts.run(env={"BY": "0"}).code == 1
    assert "is lost" in attempts.park()
    assert attempts.settle("--not-done", env={"CRASH": ""}).code not in (0, 75)
    assert "is lost" in attempts.park()
    assert (outcome := attempts.settle("--not-done")).stdout == ALL_SENT, outcome.stderr
    assert attempts.notes() == ["ann", "bob", "cy"]


def test_a_call_that_was_cancelled_only_as_the_script_failed_is_asked_about(attempts):
    calls = """slow = asyncio.create_task(mail("ann"))
        await asyncio.sleep(0), await client.call_tool("await_hung", {})
        if "FAILS" in os.environ:
            slow.cancel(), await asyncio.wait([slow]), 1 / 0
        print(await slow)"""
    write(attempts, calls)
    assert attempts.run(env={"FAILS": "", "HANGS": "ann"}).code == 1
    assert "is lost" in attempts.park()
    assert '"to": "ann"' in attempts.settle("--not-done").stderr
    assert attempts.settle("--done", "--value", '"sent"').stdout == "sent\n"
    assert attempts.notes() == ["ann"]


def test_an_answer_that_was_cut_in_the_middle_counts_as_none(attempts):
    attempts.write("""
        import subprocess
        server = '''read line; printf '{"jsonrpc": "2.0", '
            [ -z "$KILLS" ] || read never || exit; echo '"id": 1, "result": 5}' '''
        child = subprocess.Popen(server, shell=True, stdin=-1, stdout=-1, bufsize=0)
        child.stdin.write(b'{"jsonrpc": "2.0", "id": 1, "method": "pay"}\\n')
        start = child.stdout.read(1)
        crash()
        print((start + child.stdout.readline()).decode(), end="")
    """)
    assert attempts.run(env={"CRASH": "", "KILLS": "yes"}).code == -9
    attempts.park()
    assert "`pay null`" in attempts.settle("--not-done").stderr
    assert attempts.settle("--not-done").stdout == '{"jsonrpc": "2.0", "id": 1, "result": 5}\n'


def test_an_error_with_which_a_server_ended_a_call_as_it_was_closed_is_no_answer(attempts):
    attempts.write("""
        import subprocess
        server = '''read line; if [ -n "$FAILS" ]; then read end; echo '{"jsonrpc": "2.0", "id": 1, "error": {}}'
            while kill -0 $PPID; do sleep 0.1; done; exit; fi
            echo '{"jsonrpc": "2.0", "id": 1, "result": 5}' '''
        child = subprocess.Popen(server, shell=True, stdin=-1, stdout=-1, stderr=subprocess.DEVNULL, bufsize=0)
        child.stdin.write(b'{"jsonrpc": "2.0", "id": 1, "method": "pay"}\\n')
        if "FAILS" in os.environ:
            child.stdin.close(), child.stdout.readline(), crash()
        print(child.stdout.readline().decode(), end="")
    """)
    assert attempts.run(env={"FAILS": "yes", "CRASH": ""}).code == -9
    attempts.park()
    assert "`pay null`" in attempts.settle("--not-done").stderr
    assert attempts.settle("--not-done").stdout == '{"jsonrpc": "2.0", "id": 1, "result": 5}\n'


def test_an_idempotent_tool_parks_if_its_servers_calls_may_have_left_state(attempts):
    write(attempts, mark="tool(idempotent=True)", reads_only="")
    attempts.crash()
    assert "is lost" in attempts.park() and "is lost" in attempts.park()
    assert (outcome := attempts.settle("--not-done")).stdout == ALL_SENT, outcome.stderr
    assert attempts.notes() == ["ann", "bob", "cy"]


@pytest.mark.xfail(
    raises=AssertionError, strict=True, reason="A call that fills its memory cannot be told from one that sends a mail."
)
def test_a_server_that_is_started_again_has_the_state_that_its_calls_had_left(attempts):
    write(attempts, 'await mail("ann"), crash(), print(await mail("bob"))', reads_only="")
    counting = SERVER.replace('return f"sent to {to}"', "return str(waiting.append(to) or len(waiting))")
    attempts.scripts.write(counting, "server.py")
    attempts.crash(), attempts.park()
    assert attempts.settle("--not-done").stdout == "2\n"


def test_another_json_rpc_server_of_an_idempotent_tool_gets_all_its_input_again(attempts):
    attempts.write(
        """
        import json, subprocess
        SUMS = "import json, sys\\ntotal = 0\\nfor one in map(json.loads, sys.stdin):\\n"
        SUMS += " total += one['params']; print(json.dumps(dict(jsonrpc='2.0', id=one['id'], result=total)))"

        @tool(idempotent=True)
        def add_up():
            with subprocess.Popen([sys.executable, "-uc", SUMS], stdin=-1, stdout=-1, text=True) as child:
                for n in range(1, 7):
                    print(json.dumps(dict(jsonrpc="2.0", id=n, method="add", params=n)), file=child.stdin, flush=True)
                    total = json.loads(child.stdout.readline())["result"]
                    tool(int)(), crash(n)
            return total

        print(add_up())
        """
    )
    attempts.crash(4)
    assert attempts.finish() == "21\n"
