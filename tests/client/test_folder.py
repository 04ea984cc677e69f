import os
import zlib

import pytest
from hypothesis import given
from hypothesis import strategies as st

from lookahead.client import Refused
from lookahead.client.folder import pack
from lookahead.core import bundle, wire
from lookahead.core.bundle import BadBundle, Entry
from lookahead.core.errors import UsageError

pytestmark = pytest.mark.quick


def make(root, files):
    for name, text in files.items():
        (root / name).parent.mkdir(parents=True, exist_ok=True)
        (root / name).write_bytes(text.encode())
    return root


def shipped(script, private=()):
    return {
        os.fsdecode(entry.path)
        for entry in pack(script, private).entries
        if entry.data is not None and not entry.is_link
    }


def test_a_folder_arrives_as_it_was(tmp_path):
    root = make(tmp_path / "mes scénarios", {"été 1.py": "print(1)", "données/a b.txt": "é\r\n", "run.sh": ""})
    (root / "run.sh").chmod(0o755)
    (root / "out").mkdir()
    (root / os.fsdecode(b"latin-\xe9")).write_text("not UTF-8")
    shipment, copy = pack(root / "été 1.py"), tmp_path / "copy"
    bundle.unpack(bundle.read(shipment.bundle(), shipment.hash), str(copy))
    assert (copy / "données/a b.txt").read_bytes() == "é\r\n".encode()
    assert (copy / "out").is_dir() and os.access(copy / "run.sh", os.X_OK)
    assert copy.stat().st_mode & 0o077 == 0
    assert pack(copy / "été 1.py").hash == shipment.hash


@pytest.mark.processes
def test_repositories_environments_and_ignored_files_stay_behind(tmp_path):
    files = {
        ".git/config": "",
        "venv/pyvenv.cfg": "",
        "venv/lib/x.py": "",
        "__pycache__/x.pyc": "",
        "another/cluster.toml": "",
        "another/run/gateway1.lock": "",
        ".gitignore": "\ufeff*.log\r\n.env\r\nbuild/\r\n!keep.log\r\nmain.py\r\nweights\r\n",
        ".lookaheadignore": "!weights\nnotes.md\n",
        "lib/.gitignore": "/local.py\n",
    }
    stay = ["a.log", ".env", "build/x", "lib/b.log", "lib/local.py", "notes.md"]
    go = ["main.py", "keep.log", "local.py", "lib/util.py", "weights"]
    make(tmp_path, files | dict.fromkeys(stay + go, ""))
    assert shipped(tmp_path / "main.py") == {*go, ".gitignore", ".lookaheadignore", "lib/.gitignore"}


@pytest.mark.processes
def test_the_repository_above_has_a_say_unless_it_ignores_the_whole_folder(tmp_path):
    names = [f"{folder}/{name}" for folder in ("agents", "scratch") for name in ("a.py", "b.py", ".env", "mine.txt")]
    make(tmp_path, {".git/info/exclude": "mine.txt", ".gitignore": ".env\nscratch/\n"} | dict.fromkeys(names, ""))
    assert shipped(tmp_path / "agents/a.py") == {"a.py", "b.py"}
    assert "b.py" in shipped(tmp_path / "scratch/a.py")


def test_links_are_followed_but_not_in_circles(tmp_path):
    make(tmp_path, {"app/main.py": "", "common/tools.py": "x = 1", "app/secret/cluster.toml": ""})
    app = tmp_path / "app"
    (app / "common").symlink_to("../common")
    (app / "again").symlink_to(".")
    (app / "broken").symlink_to("nowhere")
    os.mkfifo(app / "pipe")
    assert shipped(app / "main.py", [str(app / "secret")]) == {"main.py", "common/tools.py"}


def arrive(script, copy):
    shipment = pack(script)
    bundle.unpack(bundle.read(shipment.bundle(), shipment.hash), str(copy))
    return copy


def test_times_modes_and_links_inside_the_folder_are_kept(tmp_path):
    root = make(tmp_path / "app", {"main.py": "", "keys/id": "k", "big.bin": "b", ".gitignore": "big.bin"})
    (root / "latest").symlink_to("keys")
    (root / "to-ignored").symlink_to("big.bin")
    (root / "absolute").symlink_to(root / "main.py")
    (root / "roundabout").symlink_to("../app/main.py")
    for number, (name, mode) in enumerate({"keys/id": 0o600, "keys": 0o550, "main.py": 0o664}.items()):
        os.utime(root / name, ns=(0, 1_577_836_800_123_456_789 + number))
        (root / name).chmod(mode)
    copy = arrive(root / "main.py", tmp_path / "copy")
    for name in ("keys/id", "keys", "main.py", "latest"):
        here, there = (root / name).lstat(), (copy / name).lstat()
        assert (here.st_mode, here.st_mtime_ns) == (there.st_mode, there.st_mtime_ns)
    links = {path.name: os.readlink(path) for path in copy.iterdir() if path.is_symlink()}
    assert links == {"latest": "keys", "absolute": "main.py", "roundabout": "main.py"}
    assert (copy / "to-ignored").read_text() == "b"


@pytest.mark.processes
def test_a_repository_is_shipped_whole_if_lookaheadignore_says_so(tmp_path):
    inside = [".git/HEAD", ".git/logs/HEAD", ".git/objects/pack/a.pack"]
    files = {".gitignore": "logs/\n*.pack\n!.git\n", "main.py": "", ".git/worktrees/other/gitdir": "/home/me/other"}
    make(tmp_path, files | dict.fromkeys(inside, ""))
    assert shipped(tmp_path / "main.py") == {"main.py", ".gitignore"}
    make(tmp_path, {".lookaheadignore": "!.git"})
    assert shipped(tmp_path / "main.py") == {"main.py", ".gitignore", ".lookaheadignore", *inside}


@pytest.mark.parametrize(
    "pointer",
    [
        {".git": "gitdir: /home/me/project/.git/worktrees/x\n"},
        {".git": "gitdir: ../.git/modules/x\n"},
        {".git/config": "[core]\n\tworktree = /home/me/project\n"},
    ],
)
@pytest.mark.processes
def test_a_repository_that_points_at_another_checkout_is_refused(tmp_path, pointer):
    make(tmp_path, {"main.py": "", ".lookaheadignore": "!.git"} | pointer)
    with pytest.raises(Refused, match=r"points outside.*full clone"):
        pack(tmp_path / "main.py")


def test_a_bundle_of_format_1_still_opens_and_its_code_has_the_same_hash(tmp_path):
    old = wire.pack((1, ((b"main.py", b"print(1)", True),)))
    bundle.unpack(reread(old), str(tmp_path / "copy"))
    assert (tmp_path / "copy/main.py").read_text() == "print(1)" and os.access(tmp_path / "copy/main.py", os.X_OK)
    assert pack(tmp_path / "copy/main.py").code == bundle.hash_of(old)


def test_nothing_can_be_unpacked_through_a_link():
    with pytest.raises(BadBundle, match="not inside its folder"):
        reread(bundle.serialise([Entry(b"out", b"/etc", is_link=True), Entry(b"out/x", b"")]))


def test_a_large_folder_is_refused_before_it_is_read(tmp_path):
    make(tmp_path, {"main.py": ""})
    with open(tmp_path / "model.bin", "wb") as file:
        file.truncate(1 << 36)
    with pytest.raises(Refused, match=r"more than 8192 MiB \(model.bin is 65536 MiB\).*lookaheadignore"):
        pack(tmp_path / "main.py")


def test_too_many_files_are_refused(tmp_path, monkeypatch):
    monkeypatch.setattr("lookahead.client.folder.MAX_SHIPPED_FILES", bundle.MAX_FILES)
    make(tmp_path, {"main.py": ""})
    for number in range(bundle.MAX_FILES):
        os.link(tmp_path / "main.py", tmp_path / str(number))
    with pytest.raises(Refused, match="more than 10,000 files"):
        pack(tmp_path / "main.py")


def test_a_missing_script_is_named(tmp_path):
    with pytest.raises(UsageError, match=r"nope\.py is not a file"):
        pack(tmp_path / "nope.py")


@pytest.mark.parametrize(
    ("source", "reads"),
    [
        ("import sys\nsys.stdin.read()", True),
        ("name = input()", True),
        ("from helpers.io import ask_user", True),
        ("client.responses.create(input='hello')", False),
        ("city = block.input.get('city')  # From the input.", False),
        ("library.ask()  # It reads stdin.", True),
        ("click.confirm('Send?')", True),
        ("ask('Sum up the input. Take input (below) as text')", False),
        ("def run(input): return input.get('city')", False),
        ("child = Popen(['cat'], stdin=PIPE)\nchild.stdin.write(b'')", False),
        ("for line in iter(input, ''): pass", True),
        ("from sys import stdin as lines", True),
        ("import fileinput", True),
        ("class Prompt(str): pass\nPrompt('a')", False),
        ("import getpass\ngetpass.getuser()", False),
        ("import io", False),
        ("import getpass\ngetpass.getpass()", True),
        ("from rich.prompt import Prompt", True),
        ("run(['git', 'hash-object', '--stdin'])", True),
        ("sys.path.insert(0, 'helpers')\nfrom io import ask_user", True),
        ("runpy.run_path('other.py')", True),
        ("open(0).read()", True),
        ("open('/dev/stdin').read()", True),
    ],
)
def test_standard_input_is_wanted_only_by_scripts_that_mention_it(tmp_path, source, reads):
    make(tmp_path, {"main.py": source, "helpers/io.py": "ask_user = lambda: input('?')", "other.py": "input()"})
    assert pack(tmp_path / "main.py").reads_stdin() is reads


def reread(serialised):
    return bundle.read(bundle.compress(serialised), bundle.hash_of(serialised))


@given(st.lists(st.tuples(st.text("a./", max_size=6), st.booleans()), max_size=4))
def test_no_accepted_bundle_names_a_path_outside_its_folder(paths):
    rows = tuple((path.encode(), None if is_folder else b"") for path, is_folder in paths)
    try:
        entries = reread(wire.pack((bundle.VERSION, rows)))
    except BadBundle:
        return
    for entry in entries:
        assert os.path.normpath(os.path.join(b"/run", entry.path)) == b"/run/" + entry.path


@pytest.mark.parametrize("path", [b"../x", b"/x", b"a/../../x", b"..", b"a\0", b"file/x", b""])
def test_a_path_that_leaves_the_folder_is_refused(path):
    with pytest.raises(BadBundle, match="not inside its folder"):
        reread(bundle.serialise([Entry(b"a", None), Entry(b"file", b""), Entry(path, b"")]))


@pytest.mark.parametrize(
    "value",
    [
        1,
        (1,),
        (1, 2),
        (1, (1,)),
        (1, (("text", b"", False),)),
        (4, ()),
        (2, ((b"a", b"", "rw"),)),
        (2, ((b"a", b"", 0, 0, True),)),
    ],
)
def test_a_malformed_bundle_is_refused(value):
    with pytest.raises(BadBundle):
        reread(wire.pack(value))


def test_a_bundle_must_match_its_hash_and_cannot_swell():
    with pytest.raises(BadBundle, match="hash"):
        bundle.read(bundle.compress(bundle.serialise([])), "0" * 64)
    with pytest.raises(BadBundle, match="more than 64 MiB"):
        bundle.read(zlib.compress(bytes(bundle.MAX_BUNDLE + 1), 1), "0" * 64)
