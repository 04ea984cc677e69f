"""A cluster run that looks for data which was not shipped is parked, since it would silently find nothing."""

import pytest

from lookahead import Client

pytestmark = pytest.mark.clusters

HEAD = "import contextlib, glob, os, shutil\nfrom pathlib import Path\n"
FILES = {
    ".gitignore": "data/\nout/\n*.csv\n.env\n*.log\n",
    **dict.fromkeys(["data/a.txt", "data/deep/b.txt", "out/old.json", "tables/.gitkeep", "tables/t.csv"], "x"),
    **dict.fromkeys(["top.csv", ".env", "app.log", "prompts/p.md"], "x"),
}


@pytest.fixture
def run(cluster, tmp_path):
    def run(source, **more):
        for name, text in {**FILES, "s.py": HEAD + source, **more}.items():
            (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
            (tmp_path / name).write_text(text)
        client = Client(cluster.config)
        name = client.submit(tmp_path / "s.py")
        return client, name, client.wait(name)

    return run


@pytest.mark.parametrize(
    ("source", "pattern"),
    [
        ("glob.glob('data/*.txt')", "data/**"),
        ("os.makedirs('new'), list(Path(__file__).parent.joinpath('data', 'deep').glob('*'))", "data/**"),
        ("list(Path().glob('data/*'))", "data/**"),
        ("os.path.isdir('data') and os.listdir('data')", "data/**"),
        ("os.makedirs('data', exist_ok=True), os.listdir('data')", "data/**"),
        ("[name for _, _, names in os.walk('.') for name in names if name.endswith('.txt')]", "data/**"),
        ("os.makedirs('data/deep'), os.listdir('data/deep')", "data/**"),
        ("os.makedirs('data'), Path('data/own.md').touch(), glob.glob('data/*.txt')", "data/**"),
        ("glob.glob('*/*.txt')", "data/**"),
        ("os.listdir('tables')", "tables/*.csv"),
        ("glob.glob('*.csv')", "*.csv"),
        ("with contextlib.suppress(OSError): open('top' + os.extsep + 'csv')", "top.csv"),
    ],
)
def test_a_look_for_ignored_data_parks_and_gives_the_line_that_ships_it(run, source, pattern):
    client, name, result = run(f"{source}\nprint('went on')")
    assert (result.code, result.stdout) == (75, b"")
    assert f"!/{pattern} " in client.show(name).ending.park.reason


def test_a_script_that_needs_none_of_it_goes_on(run):
    source = """
os.path.exists("out") or os.mkdir("out")
os.path.exists("out/old.json") or Path("out/old.json").write_text("new")
with contextlib.suppress(OSError): open(".env")
print(Path("out/old.json").read_text(), glob.glob("prompts/*.md"), "s.py" in os.listdir())
"""
    assert run(source)[2][1:3] == (0, b"new ['prompts/p.md'] True\n")


@pytest.mark.parametrize(
    "source",
    [
        "os.mkdir('out'), Path('out/new.json').touch(), glob.glob('out/*.json'), shutil.make_archive('a','tar','out')",
        "os.makedirs('out/today'), os.listdir('out/today'), shutil.rmtree('out')",
        "Path('tables/new.csv').touch(), os.listdir('tables')",
        "os.mkdir('out')\nwith contextlib.suppress(FileNotFoundError): open('out/cached.json')",
        "list(Path().rglob('*.md')), open('top.csv', 'w'), open('top' + '.csv', 'w')",
        "import importlib.metadata\nimportlib.metadata.entry_points(), 'a'.endswith('.csv')",
    ],
)
def test_a_script_that_looks_only_for_its_own_files_or_for_others_goes_on(run, source):
    assert run(source)[2].code == 0


@pytest.mark.xfail(strict=True, reason="These looks are not noticed, or are taken for a question about its own output.")
@pytest.mark.parametrize(
    "source",
    [
        "os.mkdir('out'), os.path.isdir('data') and os.listdir('data')",
        "from concurrent.futures import *\nProcessPoolExecutor(1).submit(glob.glob, 'data/*.txt').result()",
    ],
)
def test_a_guarded_look_or_a_workers_parks(run, source):
    assert run(source)[2].code == 75


@pytest.mark.parametrize(("line", "count"), [("!/data/**", b"1\n"), ("/data/**", b"0\n"), ("data/", b"0\n")])
def test_a_line_in_lookaheadignore_decides(run, line, count):
    assert run("print(len(glob.glob('data/*.txt')))", **{".lookaheadignore": line})[2][1:3] == (0, count)


def test_a_settled_run_goes_on_without_the_data(run):
    client, name, _ = run("print(glob.glob('data/*'), os.listdir('tables'))")
    client.settle(name, done=False)
    assert client.wait(name)[1:3] == (0, b"[] ['.gitkeep']\n")


@pytest.mark.parametrize(
    ("here", "source", "code"),
    [
        ("scripts", "glob.glob('../data/*.txt')", 75),
        ("scripts", "list((Path(__file__).resolve().parent.parent / 'data').glob('*'))", 75),
        (".", "glob.glob('data/*.txt')", 75),
        (".", "{'data': 1}['data'], Path(__file__).parent, os.listdir(), os.makedirs('data/new')", 0),
    ],
)
def test_a_look_for_data_outside_the_shipped_folder_parks(cluster, tmp_path, monkeypatch, here, source, code):
    for name, text in {"data/a.txt": "x", "scripts/s.py": HEAD + source}.items():
        (tmp_path / name).parent.mkdir()
        (tmp_path / name).write_text(text)
    monkeypatch.chdir(tmp_path / here)
    client = Client(cluster.config)
    name = client.submit(tmp_path / "scripts/s.py")
    assert client.wait(name).code == code
    assert not code or "outside its folder" in client.show(name).ending.park.reason
