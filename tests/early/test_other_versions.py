"""A script runs as under Python, whatever versions of Python and of the runtime's libraries it has."""

import shutil
import time
from pathlib import Path

import httpcore

EXIT_HANDLER = """
import atexit, httpx, subprocess

async def send():
    async with httpx.AsyncClient(trust_env=False) as client:
        return (await client.post(URL + "/act", json="a")).json()

@atexit.register
def report():
    print(ask("slow"), http("/act", "b"), asyncio.run(send()), flush=True)
    subprocess.run(["echo", "done"])

sys.exit()
"""


def test_an_exit_handler_makes_the_runs_first_calls(world):
    world.answer = lambda request: request.body == "slow" and time.sleep(0.5)  # Time to ask for a snapshot.
    assert world.same(EXIT_HANDLER, held=False) == "<slow> <b> <a>\ndone\n"


def test_a_client_that_is_older_than_its_hook_sends_by_itself(world, scripts):
    folder = scripts.folder / "site-packages"
    shutil.copytree(Path(httpcore.__file__).parent, folder / "httpcore")
    for path in folder.rglob("*.py"):
        source = path.read_text().replace("._socket_options", "._options")
        path.write_text(source.replace(f'"{httpcore.__version__}"', '"0.16.3"'))
    source = f"sys.path.insert(0, {str(folder)!r})\nimport httpx\nprint(httpx.post(URL + '/act', json='a').json())"
    assert world.same(source, held=False) == "<a>\n"


def test_the_runtime_and_the_script_each_have_their_own_msgpack(scripts):
    folder = scripts.write("version = (0, 1)", "site-packages/msgpack/__init__.py").parents[1]
    script = scripts.write("import msgpack\nfrom agent_tools import ask\nask('a')\nprint(msgpack.version)")
    outcome = scripts.ahead(script, env={"PYTHONPATH": f"{folder}:{scripts.env('')['PYTHONPATH']}"})
    assert (outcome.code, outcome.stdout) == (0, "(0, 1)\n")
