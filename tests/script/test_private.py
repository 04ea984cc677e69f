"""A secret from the environment that ends up in a tool's result is not saved with it."""

import uuid

import pytest

from lookahead import Client
from lookahead.record import spool

HOLDS = """
    import os, subprocess
    from lookahead import tool

    class Agent:
        @tool
        def sign_in(self):
            subprocess.run(["true"])
            self.headers = {"Authorization": "Bearer " + KEY, KEY: bytearray(KEY.encode() * 2)}

    @tool
    def command(name):
        return subprocess.run([name, KEY], check=True)

    @tool
    def text():
        subprocess.run(["true"])
        return f"é {KEY} {os.environ['OTHER_TOKEN']}"

    KEY, agent = os.environ[NAME], Agent()
    agent.sign_in()
    results = [agent.headers, command("true").args, text()]
    try:
        command("false")
    except subprocess.CalledProcessError as error:
        results.append(error.cmd)
"""


def test_it_is_in_no_state_file_and_a_resume_gets_the_new_one(attempts):
    attempts.write(f"    NAME = 'SERVICE_API_KEY'{HOLDS}    crash()\n    print(results)")
    old, other = "sk-" + uuid.uuid4().hex, uuid.uuid4().hex
    assert attempts.run(env={"CRASH": "", "SERVICE_API_KEY": old, "OTHER_TOKEN": other}).code == -9
    now = {"SERVICE_API_KEY": "rotated", "OTHER_TOKEN": other}
    resumed = attempts.finish(env=now | {"PATH": "/nowhere"})  # So no command can run again.
    assert resumed == attempts.scripts.plain(attempts.path, **attempts.how(now)).stdout
    for path in attempts.scripts.stored():
        assert not (path.is_file() and old.encode() in path.read_bytes())
    trail = b"".join(spool.read(str(attempts.scripts.state / "runs/r/trail")))
    assert b"false" in trail and old.encode() not in trail


def test_a_variable_that_the_script_loads_counts_too(attempts):
    attempts.write("""
        os.environ["LOADED_KEY"] = "sk-" + str(7**30)

        @tool
        def echo(text):
            note("ran")
            return text

        @tool
        def sign_in():
            note("ran")
            os.environ["FETCHED_KEY"] = "from a server"
            return echo("from a server")

        results = echo(os.environ["LOADED_KEY"]), sign_in()
        crash()
        print(results == (os.environ["LOADED_KEY"], os.environ["FETCHED_KEY"]))
    """)
    attempts.crash()
    assert attempts.finish() == "True\n" and len(attempts.notes()) == 3
    assert str(7**30).encode() not in b"".join(spool.read(str(attempts.scripts.state / "runs/r/trail")))


def test_on_a_cluster_every_env_value_counts(scripts, cluster):
    run, env = uuid.uuid4().hex, {"DATABASE": uuid.uuid4().hex, "OTHER_TOKEN": uuid.uuid4().hex}
    script = scripts.write(f"    NAME = 'DATABASE'{HOLDS}")
    assert scripts.submit(cluster, script, env=env, options=["--run-id", run]).code == 0
    trail = b"".join(Client(cluster.config).record(run).trail)
    assert b"false" in trail and not any(value.encode() in trail for value in env.values())


def test_one_that_the_script_makes_anew_parks_unless_it_holds_a_rotated_one(attempts):
    attempts.write("""
        os.environ["COPIED_KEY"] = "Bearer " + os.environ["SERVICE_API_KEY"]
        os.environ["MADE_PASSWORD"] = f"drawn by C code: {os.getpid()}"
        tool(note)("ran")
        crash()
    """)
    assert attempts.run(env={"CRASH": "", "SERVICE_API_KEY": "the old one"}).code == -9
    now = {"SERVICE_API_KEY": "the new one"}
    parked = attempts.run(env=now)
    assert parked.code == 75 and "MADE_PASSWORD" in parked.stderr
    assert attempts.settle("--not-done", env=now).code == 0 and attempts.notes() == ["ran"]


@pytest.mark.parametrize(
    "use",
    [
        "tool(lambda name: note('ran'))(os.environ['PAGE_TOKEN'])",
        "tool(lambda page_token: note('ran'))(os.environ['PAGE_TOKEN'])",
        "tool(note)('ran'), os.system('true ' + os.environ['PAGE_TOKEN'])",
        "tool(note)('ran'), os.system('printenv PAGE_TOKEN > /dev/null')",
    ],
)
def test_one_that_may_hold_data_parks_at_each_change(attempts, use):
    attempts.write(f"{use}\ncrash()")
    assert attempts.run(env={"CRASH": "", "PAGE_TOKEN": "page-one"}).code == -9
    second = {"CRASH": "", "PAGE_TOKEN": "page-two"}
    parked = attempts.run(env=second)
    assert parked.code == 75 and "PAGE_TOKEN now has another value" in parked.stderr
    assert attempts.settle("--not-done", env=second).code == 130  # It has crashed again.
    assert attempts.run(env={"PAGE_TOKEN": "page-three"}).code == 75
    assert attempts.settle("--not-done", env={"PAGE_TOKEN": "page-three"}).code == 0 and attempts.notes() == ["ran"]


def test_a_declared_one_in_a_tools_argument_and_an_unused_one_may_change(attempts):
    attempts.write("print(tool(lambda key: 'signed in')(os.environ['SHOP_API_KEY']))\ncrash()")
    assert attempts.run(env={"CRASH": "", "SHOP_API_KEY": "the old one", "PAGE_TOKEN": "page-one"}).code == -9
    assert attempts.finish(env={"SHOP_API_KEY": "the new one", "PAGE_TOKEN": "page-two"}) == "signed in\n"
