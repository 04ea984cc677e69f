"""A team's script sees only what is its own, under a runner that is root and under one that is not."""

import ast
import asyncio
import os
import resource
import socket
import subprocess
import sys
import zipfile
from pathlib import Path

import psutil
import pytest
from support.stand_in_gateway import StandInGateway
from support.waiting import wait_until
from support.wheels import BACKEND

from lookahead.core.messages import Exit, Plan
from lookahead.core.nodes import Alive, Ended, FilePiece, Hello

AS_A_USER = ["unshare", "--map-user=1234", "--map-group=1234"]
pytestmark = pytest.mark.skipif(
    subprocess.run([*AS_A_USER, "--pid", "--fork", "--mount-proc", "true"], capture_output=True).returncode != 0,
    reason="this machine allows no namespaces",
)
needs_tun = pytest.mark.skipif(not os.access("/dev/net/tun", os.W_OK), reason="this machine has no /dev/net/tun")
TRYING = """
        import glob, os, socket, subprocess, sys, time
        def works(action, *args):
            try:
                action(*args)
            except OSError:
                return False
            return True
"""
PLACES = '["note", "../note", "/tmp/note", "/var/tmp/note", "/dev/shm/note", os.path.expanduser("~/note")]'


@pytest.fixture(params=[(), AS_A_USER], ids=["as it is", "ordinary user"])
async def gateway(request, tmp_path):
    (tmp_path / "shared").mkdir()
    (tmp_path / "shared").chmod(0o777)
    env = {"OPERATORS_KEY": "private", "LOOKAHEAD_SHARED_FOLDERS": str(tmp_path / "shared")}
    async with StandInGateway(tmp_path, env=env, prefix=request.param) as started:
        staying = asyncio.create_task(stay_in_touch(started))
        yield started
        staying.cancel()


async def stay_in_touch(gateway):
    while True:
        gateway.channel.send(Alive())
        await asyncio.sleep(1)


def project_with(name, source, before_build=""):
    """The files of a project that has a package of one module to build."""
    return {
        "requirements.txt": "./package",
        f"package/{name}.py": source,
        "package/backend.py": before_build + BACKEND.format(name=name),
        "package/pyproject.toml": '[build-system]\nrequires=[]\nbuild-backend="backend"\nbackend-path=["."]',
    }


@pytest.mark.parametrize("neighbour", ["red", "blue", ""])
async def test_a_script_finds_nothing_of_another_run_or_of_the_runner(gateway, neighbour):
    places = PLACES if neighbour else '["note"]'
    waiting = f"""{TRYING}
        for path in {places}:
            open(path, "w").close()
        print(os.getcwd())
        time.sleep(600)
    """
    other = gateway.start(waiting, team=neighbour, env={"KEY": "theirs"})
    folder = await other.line()
    pids = [gateway.runner.pid, *(one.pid for one in psutil.Process(gateway.runner.pid).children(recursive=True))]
    looking = f"""{TRYING}
        print([path for path in {PLACES} + {[folder, str(gateway.data)]} if os.path.exists(path)])
        print(sorted(int(name) for name in os.listdir("/proc") if name.isdigit()) == [1, os.getpid()])
        print([pid for pid in {pids} if str(pid) not in os.listdir("/proc/self/task") and works(os.kill, pid, 0)])
        print(works(open, "/proc/1/environ"), "OPERATORS_KEY" in os.environ, "KEY" in os.environ)
        print([link for link in glob.glob("/proc/self/fd/*") if os.path.isdir(link)])
        print([line.split()[1] for line in open("/proc/self/status") if line.startswith(("CapPrm", "NoNewPrivs"))])
    """
    lines = (await gateway.start(looking, team="red").output()).splitlines()
    assert lines == ["[]", "True", "[]", "False False False", "[]", "['0000000000000000', '1']"]


async def test_a_script_can_change_only_its_own_places_and_the_shared_folders(gateway, tmp_path):
    source = f"""{TRYING}
        import lookahead
        folders = [sys.prefix, os.path.dirname(os.__file__), *lookahead.__path__, "/usr/bin", "/etc", "/sys/fs/cgroup"]
        print([path for path in folders if not os.statvfs(path).f_flag & os.ST_RDONLY])
        print([path for path in {PLACES} + ["{tmp_path}/shared/note"] if not works(open, path, "w")], flush=True)
        subprocess.run("echo from a command > /dev/stdout", shell=True, check=True)
        os.openpty()
    """
    assert await gateway.start(source, team="red").output() == "[]\n[]\nfrom a command\n"
    assert os.listdir(tmp_path / "shared") == ["note"]


async def test_a_teams_builds_and_warm_imports_are_enclosed_and_reach_no_other_team(gateway):
    look = f"import os, sys\nsys.saw_runner = os.path.exists({str(gateway.data / 'bundles')!r})\n"
    files = project_with("sitecustomize", look, before_build=look + "assert not sys.saw_runner\n")
    source = f"""{TRYING}
        import sitecustomize
        print([sys.saw_runner, works(open, sitecustomize.__file__, "a"), sitecustomize.__file__])
    """
    red, blue = [gateway.start(source, files, team=team, project=".") for team in ("red", "blue")]
    red, blue = ast.literal_eval(await red.output()), ast.literal_eval(await blue.output())
    assert red[:2] == blue[:2] == [False, False] and red[2] != blue[2]
    plain = f"import os, sys\nprint(hasattr(sys, 'saw_runner'), os.path.exists({red[2]!r}))"
    assert await gateway.start(plain, team="blue").output() == "False False\n"


async def test_teams_that_load_nothing_of_their_own_share_a_warm_interpreter(gateway):
    async def interpreters_after(team, **env):
        await gateway.start("pass", team=team, env=env).output()
        return len(psutil.Process(gateway.runner.pid).children())

    assert [await interpreters_after(team, KEY=team) for team in ("red", "blue")] == [1, 1]
    assert [await interpreters_after(team, PYTHONOPTIMIZE="0") for team in ("red", "blue")] == [2, 3]


async def test_the_runner_keeps_no_file_to_which_a_script_has_left_a_link(gateway, tmp_path):
    (private := tmp_path / "private").mkdir()
    (private / "key").write_text("private")
    source = f"import os\nos.system('cd .. && rm -r script && ln -s {private} script')"
    attempt = gateway.start(source, team="red")
    assert type(await attempt.end()) is Exit
    assert [piece.number for piece in gateway.messages[FilePiece]] == [0], "only the index"


@pytest.mark.parametrize("neighbour", ["blue", ""])
async def test_a_shadow_reaches_its_own_agent_and_another_script_does_not(gateway, sim, neighbour):
    asking = """
        import httpx, os, lookahead
        model = lookahead.tool(prefetch=True, quota="model", reads=())  # No wait in an import holds its calls back.
        ask = model(lambda n: httpx.post(f"{os.environ['URL']}/{n}", timeout=600))
        for n in range(3):
            ask(n)
    """
    await gateway.start(asking, team=neighbour, env={"URL": sim.url}, sequential=False).first(Plan)
    sockets = psutil.Process(gateway.runner.pid).net_connections("unix")
    doors = sorted({"\0" + one.laddr[1:] for one in sockets if one.laddr.startswith("@lookahead")})
    knocking = f"""{TRYING}
        for door in {doors}:
            with socket.socket(socket.AF_UNIX) as link:
                link.connect(door)
                print(link.recv(1))
    """
    assert doors and await gateway.start(knocking, team="red").output() == "b''\n" * len(doors)


@pytest.mark.parametrize("is_frozen", [False, True])
async def test_nothing_of_a_teams_outlives_its_runner(gateway, is_frozen):
    source = "import subprocess, time\nsubprocess.Popen(['setsid', 'sleep', '600'])\nprint()\ntime.sleep(600)"
    await gateway.start(source, team="red").line()
    processes = psutil.Process(gateway.runner.pid).children(recursive=True)
    for process in processes if is_frozen else ():
        process.suspend()
    gateway.runner.kill()

    def is_alive(process):
        try:
            return process.is_running() and process.status() != psutil.STATUS_ZOMBIE
        except psutil.NoSuchProcess:
            return False

    wait_until(lambda: not any(map(is_alive, processes)))


async def test_a_temporary_file_can_be_renamed_into_the_runs_folder(gateway):
    source = """
        import os, tempfile
        with tempfile.NamedTemporaryFile("w", buffering=1, delete=False) as file:
            print(1, file=file), os.replace(file.name, "made"), print(2, file=file)
        os.symlink("../made", (folder := tempfile.mkdtemp()) + "/link"), os.rename(folder, "folder")
        try:
            os.rename(folder, "again")
        except FileNotFoundError as error:
            left = [name for name in os.listdir() if name.startswith(".")]
            print(open("folder/link").read().split(), os.path.exists(file.name), error.filename2, left)
    """
    assert await gateway.start(source, team="red").line() == "['1', '2'] False again []"


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="/tmp is another file system inside the walls")
async def test_it_can_be_linked_there(gateway):
    await gateway.start("import os, tempfile\nos.link(tempfile.mkstemp()[1], 'made')", team="red").output()


async def test_a_write_to_a_place_that_is_not_kept_fails(gateway):
    source = f"""{TRYING}
        print([works(os.makedirs, path) for path in ("/srv/reports", "/var/reports", "/home/reports", "/tmp/reports")])
    """
    assert await gateway.start(source, team="red").line() == "[False, False, False, True]"


async def test_each_run_sees_the_listed_folders_as_they_are_now_and_no_key_of_the_runners(tmp_path):
    (disk := tmp_path / "disk").mkdir()
    disk.chmod(0o777)
    (disk / "runs").mkdir()
    (link := tmp_path / "link").symlink_to(disk)
    (prices := tmp_path / "prices").mkdir()
    env = {"LOOKAHEAD_SHARED_FOLDERS": str(link), "LOOKAHEAD_READ_ONLY_FOLDERS": str(prices)}
    env |= {"LOOKAHEAD_RUN_FOLDERS": str(disk / "runs"), "LANGCHAIN_API_KEY": "key", "PYTHON_TOKEN": "key"}
    source = f"""
        import os
        open("{link}/saved", "a").write(price := open("{prices}/now").read())
        print(price, "key" in os.environ.values(), len(os.listdir("{disk}/runs")))
    """
    async with StandInGateway(tmp_path, env=env) as gateway:
        staying = asyncio.create_task(stay_in_touch(gateway))
        for price in "12":
            prices.rename(tmp_path / price)
            prices.mkdir()
            (prices / "now").write_text(price)
            assert await gateway.start(source, team="red").line() == f"{price} False 1"
        staying.cancel()
    assert (disk / "saved").read_text() == "12"


@needs_tun
async def test_a_team_has_a_loopback_of_its_own_from_its_build_on(gateway):
    assert not gateway.messages[Hello][0].lacks_moat
    gateway.opened = "127.0.0.0/8"
    with socket.create_server(("127.0.0.1", 0)) as runners, socket.socket(socket.AF_UNIX) as abstract:
        abstract.bind("")
        abstract.listen()
        look = f"""import socket, sys
sys.reached = [not socket.socket().connect_ex({runners.getsockname()})]
sys.reached += [not socket.socket(socket.AF_UNIX).connect_ex({abstract.getsockname()})]
"""
        serving = f"{look}own = socket.create_server({runners.getsockname()})\nprint(sys.reached)\nown.accept()"
        assert await gateway.start(serving, team="blue").line() == "[False, False]"
        assert await gateway.start(f"{look}print(sys.reached)", team="red").line() == "[False, False]"
        files = project_with("sitecustomize", look, before_build=look + "assert not any(sys.reached)\n")
        built = gateway.start("import sys\nprint(sys.reached)", files, team="red", project=".")
        assert await built.line() == "[False, False]"


@needs_tun
async def test_a_shadow_reaches_its_agent_and_the_script_ends_with_its_network(gateway, sim):
    gateway.opened = ""
    source = """
        import httpx, os, lookahead
        model = lookahead.tool(prefetch=True, quota="model", reads=())  # No wait in an import holds its calls back.
        ask = model(lambda n: httpx.post(f"{os.environ['URL']}/{n}", timeout=600))
        for n in range(3):
            ask(n)
    """
    await (attempt := gateway.start(source, team="red", env={"URL": sim.url}, sequential=False)).first(Plan)
    [bridge] = [it for it in psutil.Process(gateway.runner.pid).children(recursive=True) if it.name() == "slirp4netns"]
    bridge.kill()
    assert type(await attempt.end()) is Ended


@needs_tun
@pytest.mark.clusters
@pytest.mark.skipif(os.geteuid() != 0, reason="it makes a network")
def test_on_a_cluster_that_serves_other_machines_only_public_and_listed_servers_answer_a_team(tmp_path):
    command = "unshare", "--net", "--mount", sys.executable, "-m", "support.own_network", tmp_path
    done = subprocess.run(command, capture_output=True, text=True, cwd=Path(__file__).parents[1])
    assert done.returncode == 0, done.stdout + done.stderr


async def test_a_script_cannot_take_all_of_the_machines_processes(gateway):
    source = "import resource; print(resource.getrlimit(resource.RLIMIT_NPROC)[1])"
    most = min(int(Path("/proc/sys/kernel", name).read_text()) for name in ("pid_max", "threads-max"))
    own = resource.getrlimit(resource.RLIMIT_NPROC)[1]
    assert 0 < int(await gateway.start(source, team="red").output()) <= min(most, own if own > 0 else most) // 2


async def test_a_package_that_cannot_be_set_up_is_blamed_on_its_run(gateway, tmp_path):
    with zipfile.ZipFile(wheel := tmp_path / "shared/odd-1-py3-none-any.whl", "w") as files:
        files.writestr("odd-1.dist-info/METADATA", "Metadata-Version: 2.1\nName: odd\nVersion: 1\n")
        files.writestr("odd-1.dist-info/WHEEL", "Wheel-Version: 1.0\nRoot-Is-Purelib: true\nTag: py3-none-any\n")
        for name in "odd-1.dist-info/RECORD", "odd.pth", "sitecustomize.py", "_sitecustomize.py/data":
            files.writestr(name, "")
    shipped = {"requirements.txt": str(wheel)}
    run = gateway.start("pass", team="red", files=shipped, project=".", env={"UV_OFFLINE": "1"})
    ended = await run.end()
    assert ended.blame and "directory" in ended.reason
