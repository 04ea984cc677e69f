"""Fetching a run's files into the folder that was shipped gives what plain Python would have left there."""

import os
import sqlite3
import subprocess
import sys
from contextlib import closing

import pytest
from support.scripts import LOOKAHEAD

from lookahead import Client
from lookahead.client import Conflict

CASES = {
    "a link is moved": ("echo 1 > a; ln -s a l", "open('b', 'w'); os.remove('l'); os.symlink('b', 'l')"),
    "a link becomes a folder": ("mkdir d; ln -s d l", "os.remove('l'); os.mkdir('l'); open('l/y', 'w')"),
    "a file becomes a folder": ("echo 1 > a", "os.remove('a'); os.mkdir('a'); open('a/y', 'w')"),
    "a folder becomes a link": ("mkdir d; echo 1 > d/x", "os.rename('d', 'e'); os.symlink('e', 'd')"),
    "an absolute link": ("echo 1 > a; ln -s $PWD/a l", "open('l', 'a').write('2')"),
    "a new absolute link": ("", "open('a', 'w').write('2'); os.symlink(os.path.abspath('a'), 'l')"),
    "a dangling link": ("ln -s d/out l", "os.mkdir('d'); open('l', 'w').write('2')"),
    "a hard link": ("echo 1 > a; ln a b", "open('a', 'a').write('2')"),
    "a private folder": ("", "os.mkdir('keys', 0o700); open('keys/k', 'w')"),
}
LEAVES_A_LOG = """
import os, sqlite3
db = sqlite3.connect("rows.db")
db.executescript("pragma journal_mode = wal; create table if not exists t (n); insert into t values (0)")
os._exit(0)
"""


def tree(root):
    def entry(path):
        if path.is_symlink():
            return os.path.relpath(path.resolve(), root)
        return path.read_bytes() if path.is_file() else bool(path.stat().st_mode & 0o077)

    return {path.relative_to(root): entry(path) for path in root.rglob("*")}


def project(root, source, setup=""):
    root.mkdir(parents=True)
    (root / "main.py").write_text(f"import os, sqlite3\n{source}")
    subprocess.run(["sh", "-c", setup], cwd=root, check=True)
    return root / "main.py"


def run_and_fetch(cluster, script, **options):
    client = Client(cluster.config)
    result = client.run(script)
    assert result.code == 0, result.stderr
    client.files(result.run.id, into=script.parent, **options)


@pytest.mark.parametrize(("setup", "source"), CASES.values(), ids=CASES)
def test_links_and_folders_come_back_as_the_run_left_them(cluster, tmp_path, setup, source):
    plain, shipped = (project(tmp_path / name, source, setup) for name in ("plain", "shipped"))
    subprocess.run([sys.executable, plain], cwd=plain.parent, check=True)
    run_and_fetch(cluster, shipped)
    assert tree(shipped.parent) == tree(plain.parent)


@pytest.mark.parametrize("is_shipped", [True, False])
def test_an_old_log_is_not_left_beside_a_fetched_database(cluster, tmp_path, is_shipped):
    source = "db = sqlite3.connect('rows.db'); db.executescript('create table u as select 7'); db.close()"
    script = project(tmp_path / "app", source, "" if is_shipped else "echo '*.db-*' > .gitignore")
    subprocess.run([sys.executable, "-c", LEAVES_A_LOG], cwd=script.parent, check=True)
    if not is_shipped:
        with pytest.raises(Conflict, match=r"rows\.db-wal"):
            run_and_fetch(cluster, script)
    run_and_fetch(cluster, script, force=not is_shipped)
    with closing(sqlite3.connect(script.with_name("rows.db"))) as db:
        assert db.execute("select * from u").fetchall() == [(7,)]


def test_what_a_run_wrote_beside_its_folder_is_kept(cluster, tmp_path):
    script = project(tmp_path / "app/scripts", "os.mkdir('../outputs'); open('../outputs/report', 'w').write('all')")
    with pytest.raises(Conflict, match=r"'\.\./outputs/report', which belongs outside"):
        run_and_fetch(cluster, script)
    run_and_fetch(cluster, script, force=True)
    assert (tmp_path / "app/outputs/report").read_text() == "all"


@pytest.mark.parametrize(
    ("source", "code"),
    [("open('large', 'w').truncate(9 << 30)", 70), ("os.mkdir('env'); open('env/pyvenv.cfg', 'w')", 0)],
)
def test_a_run_that_lost_files_does_not_count_as_a_success(cluster, tmp_path, source, code):
    script, where = project(tmp_path / "app", source), ["--cluster", cluster.config]
    for words in ["submit", *where, "--wait", "--run-id", str(code), script], ["files", *where, "--into=.", str(code)]:
        done = subprocess.run([*LOOKAHEAD, *words], cwd=tmp_path, capture_output=True, text=True)
        assert done.returncode == code and "left out" in (done.stdout + done.stderr).lower()


def test_a_copy_of_cluster_toml_hides_none_of_the_project(cluster, tmp_path):
    script = project(tmp_path / "app", "", f"mkdir data logs; touch data/a logs/b; cp {cluster.config} .")
    entries = Client(script.with_name("cluster.toml")).pack(script).entries
    assert {entry.path for entry in entries} == {b"main.py", b"data", b"data/a", b"logs", b"logs/b"}


@pytest.mark.parametrize("manifest", ["pip", "conda"])
def test_what_a_run_writes_in_an_environment_comes_back_without_what_was_installed(cluster, tmp_path, manifest):
    listing = {
        "pip": "write('lib/python3.11/site-packages/a-1.dist-info/RECORD', '../../../bin/tool,sha256=x,1')",
        "conda": """write('conda-meta/a-1.json', '{"files": ["bin/tool"]}')""",
    }
    source = f"""import venv
def write(name, text="1"):
    os.makedirs(os.path.dirname(path := "work/" + name), exist_ok=True)
    open(path, "w").write(text)
venv.create("work", symlinks=True)
{listing[manifest]}
for name in "bin/tool", "bin/mine", "results.json", "out/rows.csv", "shipped":
    write(name)
"""
    run_and_fetch(cluster, project(tmp_path / "app", source, "mkdir work; echo 0 > work/shipped"))
    found = {str(path): data for path, data in tree(tmp_path / "app/work").items() if type(data) is not bool}
    assert found == dict.fromkeys(["bin/mine", "results.json", "out/rows.csv", "shipped"], b"1")


@pytest.mark.parametrize(
    "words", [["main.py", "/dev/stdin"], ["main.py", "/dev/fd/0"], ["--env=IN=/dev/stdin", "main.py"]]
)
def test_standard_input_is_shipped_if_the_command_names_it(cluster, tmp_path, words):
    script = project(tmp_path / "app", "import sys; print(open(os.environ.get('IN') or sys.argv[1]).read())")
    command = [*LOOKAHEAD, "submit", "--cluster", cluster.config, "--wait", *words]
    assert subprocess.check_output(command, cwd=script.parent, input=b"rows") == b"rows\n"


def test_a_task_that_mentions_standard_input_leaves_it_to_the_shells_loop(cluster, tmp_path):
    script = project(tmp_path / "app", "import sys; print(sys.argv[1])")
    tasks = "read /dev/stdin\n/dev/stdin is empty\nlast\n"
    command = ["sh", "-c", 'while read task; do "$@" "$task"; done', "sh", *LOOKAHEAD, "submit", "--wait"]
    assert subprocess.check_output([*command, "--cluster", cluster.config, script], input=tasks, text=True) == tasks


def test_a_folder_with_links_is_the_run_that_the_last_release_submitted(cluster, tmp_path):
    setup = "mkdir lib; echo 'print(1)' > lib/real.py; ln -s $PWD/lib/real.py helper.py; ln -s $PWD/lib pkg"
    setup += "; ln -s gone.py dangling.py; ln -s lib/real.py direct.py; ln -s direct.py chain.py"
    script, client = project(tmp_path / "app", "", setup), Client(cluster.config)
    script.write_text("import helper\n")
    released = "6f0f075796ca356a39eb10d4d42b8cb6d19a0a629d5e1b9c8345440be9639601"  # By 0.2.0's `pack`.
    first = client.run(client.pack(script)._replace(code=released))
    assert client.run(script, run_id=first.run.id) == first
    (script.parent / "lib/real.py").write_text("print(2)")
    with pytest.raises(Conflict, match="other code"):
        client.submit(script, run_id=first.run.id)


@pytest.mark.parametrize(("here", "mode"), [(0o755, 0o750), (0o700, 0o700)])
def test_a_folder_that_the_run_has_closed_to_others_comes_back_so(cluster, tmp_path, here, mode):
    source = "os.makedirs('out', exist_ok=True); os.chmod('out', 0o750); open('out/a', 'w')"
    script = project(tmp_path / "app", source, f"mkdir -m {here:o} out")
    run_and_fetch(cluster, script)
    assert script.with_name("out").stat().st_mode & 0o777 == mode


@pytest.mark.xfail(strict=True, raises=Conflict, reason="it is shipped as a relative link, which has another size")
def test_an_absolute_link_that_the_run_has_pointed_elsewhere_comes_back(cluster, tmp_path):
    setup = "touch a b; ln -s $PWD/a l"
    run_and_fetch(cluster, project(tmp_path / "app", "os.remove('l'); os.symlink('b', 'l')", setup))
