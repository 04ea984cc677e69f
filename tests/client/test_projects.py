"""Projects as they are: what is shipped for a command, and what a runner installs for it."""

import subprocess
import sys
import textwrap
import zipfile

import pytest
import uv
from support.wheels import BACKEND, build_wheel

from lookahead import Client
from lookahead.client import folder
from lookahead.core.errors import UsageError
from lookahead.core.project import ADDED

PYPROJECT = """
    [project]
    name = "trip-planner"
    version = "2.5"
    dependencies = [{}]
    optional-dependencies = {{ maps = ["greeting"] }}
    scripts = {{ plan = "planner.cli:main" }}
"""
CLI = """
    import importlib.metadata, os, sys
    import greeting

    def main():
        with open("out.txt", "w") as file:
            file.write(open("data/city.txt").read())
        print(greeting.TEXT, importlib.metadata.version("trip-planner"), *sys.argv[1:])

    if __name__ == "__main__":
        main()
"""
GREETS = "import greeting\nprint(greeting.TEXT, open('beside.txt').read())"


@pytest.fixture
def write(tmp_path, monkeypatch):
    """Writes files into a project, which is the working folder."""
    (root := tmp_path / "project").mkdir()
    monkeypatch.chdir(root)

    def write_files(files):
        for path, text in files.items():
            (root / path).parent.mkdir(parents=True, exist_ok=True)
            (root / path).write_text(textwrap.dedent(text))
        return root

    return write_files


@pytest.fixture
def offline(tmp_path):
    (wheels := tmp_path / "wheels").mkdir()
    build_wheel(
        wheels, "greeting", "TEXT = 'hello'\ndef main(): print('a tool')", "[console_scripts]\nhi=greeting:main"
    )
    return {"UV_FIND_LINKS": str(wheels), "UV_OFFLINE": "1", "UV_NO_CACHE": "1"}


@pytest.fixture
def submit(scripts, cluster, offline, tmp_path):
    def command(*words):
        flags = ["--cluster", cluster.config, "--wait", *(f"--env={name}={value}" for name, value in offline.items())]
        return scripts.cli("submit", *flags, *words, cwd=tmp_path / "project")

    return command


def planner(dependencies='"greeting", "lookahead-runtime"'):
    return {
        "pyproject.toml": PYPROJECT.format(dependencies),
        "src/planner/__init__.py": "",
        "src/planner/cli.py": CLI,
        "scripts/go.py": "from planner.cli import main\nmain()",
        "data/city.txt": "Oslo",
    }


@pytest.mark.parametrize("command", ["-m planner.cli", "plan", "scripts/go.py"])
def test_a_project_with_a_src_layout_runs_as_it_is(write, submit, cluster, command):
    write(planner())
    outcome = submit(f"--run-id={command}", *command.split(), "--days=3")
    assert (outcome.code, outcome.stdout) == (0, "hello 2.5 --days=3\n"), outcome.stderr
    assert [file.path for file in Client(cluster.config).files(command)] == ["out.txt"]


def test_a_module_runs_as_a_batch_and_can_be_verified(write, submit, scripts, cluster):
    write(planner("") | {"src/planner/echo.py": "import sys, planner\nprint(sys.argv[1])", "rows.txt": "a\nb"})
    assert submit("--each=rows.txt", "--batch=echo", "-m", "planner.echo").stdout == "a\nb\n"
    assert "is verified" in scripts.cli("verify", "--cluster", cluster.config, "echo.2").stdout


def test_a_lock_decides_the_version_and_an_edit_installs_nothing(write, submit, offline, cluster, tmp_path):
    root = write(planner('"greeting"'))
    subprocess.run([uv.find_uv_bin(), "lock", "--python", sys.executable], env=offline, cwd=root, check=True)
    build_wheel(tmp_path / "wheels", "greeting", "TEXT = 'newer'", version="2.0")
    assert submit("plan").stdout == "hello 2.5\n"
    before = sum(len(list(path.iterdir())) for path in cluster.dir.glob("data/*/packages"))
    for number in range(3):
        write({"src/planner/cli.py": CLI.replace("*sys.argv[1:]", str(number))})
        assert submit("plan").stdout == f"hello 2.5 {number}\n"
    assert sum(len(list(path.iterdir())) for path in cluster.dir.glob("data/*/packages")) <= before + 1  # Two runners.
    (root / "uv.lock").unlink()
    assert submit("plan").stdout == "newer 2.5 2\n"


@pytest.mark.parametrize(
    "files",
    [
        {"requirements.txt": "# All of it.\n-r needs/base.txt\n", "needs/base.txt": "greeting \\\n >=1  # Why.\n"},
        {"requirements.txt": "greeting\n-c limits.txt", "limits.txt": "greeting<2"},
        {"requirements.txt": "-e .[maps]", "pyproject.toml": PYPROJECT.format("")},
        {
            "requirements.txt": "-e .[all]",
            "pyproject.toml": PYPROJECT.format("").replace("maps =", "all = ['trip-planner[maps]'], maps ="),
        },
        {"pyproject.toml": "[build-system]", "setup.cfg": "[options]\ninstall_requires =\n  # Why.\n  greeting>=1\n"},
    ],
)
def test_a_script_in_a_folder_of_its_own_still_starts_there(write, submit, files):
    write(files | {"jobs/greet.py": GREETS, "jobs/beside.txt": "there"})
    outcome = submit("jobs/greet.py")
    assert (outcome.code, outcome.stdout) == (0, "hello there\n"), outcome.stderr


@pytest.mark.parametrize(
    "files",
    [
        {"requirements.txt": "-e libs/greeting"},
        {"pyproject.toml": PYPROJECT.format('"greeting"') + '[tool.uv.sources.greeting]\npath = "libs/greeting"'},
    ],
)
def test_a_library_inside_the_project_is_installed_again_after_an_edit(write, submit, files):
    backend = '[build-system]\nrequires = []\nbuild-backend = "backend"\nbackend-path = ["."]'
    write(
        files | {"libs/greeting/pyproject.toml": backend, "libs/greeting/backend.py": BACKEND.format(name="greeting")}
    )
    for text in "old", "new":
        write({"libs/greeting/greeting.py": f"TEXT = {text!r}", "greet.py": GREETS, "beside.txt": "there"})
        outcome = submit("greet.py")
        assert outcome.stdout == f"{text} there\n", outcome.stderr


def test_a_failed_install_says_why_and_what_needs_none_still_runs(write, submit):
    write({"requirements.txt": "absent\n", "plain.py": "print(1)", "uses.py": "import msgpack\nprint(2)"})
    failed = submit("uses.py")
    assert failed.code == 70 and "could not be installed" in failed.stderr and "absent" in failed.stderr
    assert submit("plain.py").stdout + submit("--no-project", "uses.py").stdout == "1\n2\n"
    write({"requirements.txt": "--index-url http://127.0.0.1:9/\nmsgpack>=1\nabsent; python_version < '3'"})
    assert submit("uses.py").stdout == "2\n"  # The runner has it already.


def test_a_console_script_of_a_dependency_is_taken_from_this_machine(write, submit):
    launcher = "#!/somewhere/python\nimport sys\nfrom greeting import main\nsys.exit(main())"
    write({"requirements.txt": "greeting", ".venv/pyvenv.cfg": "", ".venv/bin/hi": launcher})
    assert submit(".venv/bin/hi").stdout == "a tool\n"


@pytest.mark.processes
@pytest.mark.parametrize(
    ("source", "args", "script", "project"),
    [
        ("import json, helper", [], "run.py", ""),
        ("import openai", [], "run.py", ADDED),
        ("import uses_openai", [], "run.py", ADDED),
        ("# /// script\n# ///\nimport openai", [], "run.py", ""),
        ("def later():\n    from planner import cli", [], "jobs/run.py", "."),
        ("open('data/city.txt')", [], "jobs/run.py", "."),
        ("import sys", ["--in=data/city.txt"], "jobs/run.py", "."),
        ("open('beside.txt')", [], "run.py", ""),
    ],
)
def test_the_project_is_shipped_if_the_script_needs_more_than_its_folder(write, source, args, script, project):
    own = {"jobs/helper.py": "import os", "jobs/uses_openai.py": "import openai", "jobs/beside.txt": ""}
    write(planner() | own | {"jobs/run.py": source})
    shipment = folder.pack("jobs/run.py", args=args)
    assert (shipment.script, shipment.project) == (script, project)
    assert (b"data/city.txt" in [entry.path for entry in shipment.entries]) == (project == ".")
    assert folder.pack("jobs/run.py", use_project=True).script == "jobs/run.py"


@pytest.mark.processes
def test_a_project_that_is_too_large_gives_way_to_the_scripts_folder(write, monkeypatch):
    write(planner())
    monkeypatch.setattr(folder, "MAX_FILES", 5)
    monkeypatch.setattr(folder, "MAX_SHIPPED_FILES", 5)
    shipment = folder.pack("scripts/go.py")
    assert shipment.script == "go.py" and "more than 5 files" in shipment.remark
    with pytest.raises(UsageError, match="more than 5 files"):
        folder.pack("plan")


@pytest.mark.processes
@pytest.mark.parametrize(("words", "message"), [(["plam"], "is not a file"), (["-m"], "name of a module")])
def test_a_command_that_is_not_there_is_refused(write, words, message):
    write(planner())
    with pytest.raises(UsageError, match=message):
        folder.pack(words[0])


def index_with(folder, text):
    (folder / "greeting").mkdir(parents=True)
    wheel = build_wheel(folder / "greeting", "greeting", f"TEXT = {text!r}")
    (folder / "greeting/index.html").write_text(f'<a href="{wheel.name}">{wheel.name}</a>')
    return folder.as_uri()


@pytest.mark.parametrize("is_locked", [True, False])
def test_a_package_comes_from_the_index_that_the_project_names(write, submit, offline, tmp_path, is_locked):
    del offline["UV_FIND_LINKS"]
    offline["UV_DEFAULT_INDEX"] = index_with(tmp_path / "public", "stranger")
    files, private = planner('"greeting"'), index_with(tmp_path / "private", "ours")
    files["pyproject.toml"] += f"""
    [tool.uv]
    sources = {{ greeting = {{ index = "ours" }} }}
    index = [{{ name = "ours", url = "{private}", explicit = true }}]
    """
    root = write(files)
    if is_locked:
        subprocess.run([uv.find_uv_bin(), "lock", "--python", sys.executable], env=offline, cwd=root, check=True)
    outcome = submit("plan")
    assert outcome.stdout == "ours 2.5\n", outcome.stderr


def test_a_packages_pth_file_is_read_by_the_script_and_its_children(write, submit, tmp_path):
    with zipfile.ZipFile(build_wheel(tmp_path / "wheels", "hooked", ""), "a") as wheel:
        wheel.writestr("hooked.pth", "inner\n")
        wheel.writestr("sitecustomize/__init__.py", "import sys\nsys.word = 'found'")
        wheel.writestr("inner/deep.py", "import sys\nprint(sys.word, flush=True)")
    script = "import deep, subprocess, sys\nsubprocess.run([sys.executable, '-c', 'import deep'])"
    write({"requirements.txt": "hooked", "main.py": script})
    outcome = submit("main.py")
    assert outcome.stdout == "found\nfound\n", outcome.stderr


@pytest.mark.processes
def test_a_lock_that_runners_cannot_read_is_refused(write):
    write(planner() | {"poetry.lock": ""})
    with pytest.raises(UsageError, match=r"cannot read .*poetry\.lock"):
        folder.pack("plan")
    write({"requirements.txt": "greeting==1.0"})
    assert folder.pack("plan").project == "."


@pytest.mark.processes
def test_the_projects_data_is_shipped_though_the_script_also_names_a_file_beside_it(write, monkeypatch):
    write(planner() | {"scripts/mail.py": "open('data/city.txt'), 'letter.txt'", "scripts/letter.txt": ""})
    assert b"data/city.txt" in [entry.path for entry in folder.pack("scripts/mail.py").entries]
    monkeypatch.chdir("scripts")
    assert folder.pack("mail.py").script == "mail.py"


@pytest.mark.processes
@pytest.mark.parametrize(
    ("text", "is_whole"),
    [
        *(
            (text, True)
            for text in ("data/*.txt", "data/%s.txt", "data/{name}.txt", "*.csv", "**/*.txt", "rows_%d.csv")
        ),
        *((text, True) for text in ("../data", "/../data/*", "config.json")),
        *((text, False) for text in ("*", "{}", "%ds", "{}.{}", "%s/%s", "*.tsv", "/data", "../..", "../scripts")),
    ],
)
def test_data_that_is_named_by_a_pattern_from_above_or_as_a_namesake_is_shipped(write, text, is_whole):
    files = "data/a.txt", "rows_1.csv", "config.json", "scripts/config.json"
    write({"pyproject.toml": PYPROJECT.format(""), "scripts/a.py": repr(text)} | dict.fromkeys(files, ""))
    assert folder.pack("scripts/a.py").script == ("scripts/a.py" if is_whole else "a.py")


@pytest.mark.processes
@pytest.mark.parametrize("text", ["*.md", "%s.md", "../data/a.txt"])
def test_from_its_own_folder_a_script_starts_there_whatever_its_patterns_match_at_the_top(write, monkeypatch, text):
    write({"pyproject.toml": PYPROJECT.format(""), "README.md": "", "data/a.txt": "", "scripts/a.py": repr(text)})
    monkeypatch.chdir("scripts")
    assert folder.pack("a.py").script == "a.py"


@pytest.mark.processes
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only running the script would find that path")
def test_data_that_a_script_only_finds_by_walking_is_shipped(write):
    write({"pyproject.toml": PYPROJECT.format(""), "data/a.txt": "", "scripts/a.py": "import os\nlist(os.walk('.'))"})
    assert folder.pack("scripts/a.py").script == "scripts/a.py"


@pytest.mark.processes
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a run can start only at the top of what is shipped")
@pytest.mark.parametrize("source", ["'../data/*.txt'", "'own.json', TOP / 'data'"])
def test_from_its_own_folder_a_script_gets_the_data_that_it_names_above_it(write, monkeypatch, source):
    write({"pyproject.toml": PYPROJECT.format(""), "data/a.txt": "", "scripts/own.json": "", "scripts/a.py": source})
    monkeypatch.chdir("scripts")
    assert b"data/a.txt" in {entry.path for entry in folder.pack("a.py").entries}


def test_the_files_that_rows_name_are_shipped_with_a_batch_and_with_its_retry(write, submit, cluster):
    reads = "import sys\nprint(open(sys.argv[1]).read())"
    write(planner("") | {"scripts/count.py": reads + "\nsys.exit(1)", "rows.txt": "data/city.txt"})
    assert submit("--each=rows.txt", "--batch=named", "scripts/count.py").stdout == "Oslo\n"
    write({"scripts/count.py": reads})
    (client := Client(cluster.config)).retry_batch("named", "scripts/count.py")
    assert client.wait_batch("named").has_succeeded


@pytest.mark.processes
def test_what_git_tracks_is_shipped_whatever_it_ignores(write):
    names = "kept.csv", "lists/kept.txt", "lists/other.txt", "other.csv", "unwanted.csv"
    write(dict.fromkeys((*names, "a.py"), "") | {".gitignore": "*.csv\nlists/", ".lookaheadignore": "unwanted.csv"})
    subprocess.run("git init -q && git add -f kept.csv lists/kept.txt unwanted.csv", shell=True, check=True)
    assert {entry.path.decode() for entry in folder.pack("a.py").entries} & {*names} == {*names[:2]}


def test_a_module_at_the_top_does_not_take_a_standard_ones_place(write, submit):
    script = "import own, statistics\nprint(statistics.mean([1, 3]))"
    write({"pyproject.toml": PYPROJECT.format(""), "statistics.py": "mean = max", "jobs/run.py": script, "own.py": ""})
    assert "statistics.py would be imported" in submit("jobs/run.py").stderr
    write({"src/own.py": ""})
    assert submit("jobs/run.py").stdout == "2\n"


def test_a_computed_version_is_that_of_the_projects_install(write, submit, tmp_path, monkeypatch):
    toml = '[project]\nname = "trip-planner"\ndynamic = ["version"]'
    root = write(
        {"pyproject.toml": toml, "show.py": "import importlib.metadata as m; print(m.version('trip-planner'))"}
    )
    (installed := tmp_path / "site/trip_planner-2.5.dist-info").mkdir(parents=True)
    (installed / "METADATA").write_text("Name: trip-planner\nVersion: 2.5\n")
    (installed / "direct_url.json").write_text(f'{{"url": "{root.as_uri()}", "dir_info": {{"editable": true}}}}')
    monkeypatch.setenv("PYTHONPATH", str(installed.parent), prepend=":")
    assert submit("-m", "show").stdout == "2.5\n"
