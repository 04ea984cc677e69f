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


def make(root, files):
    for name, text in files.items():
        (root / name).parent.mkdir(parents=True, exist_ok=True)
        (root / name).write_bytes(text.encode())
    return root


def shipped(script, private=()):
    return {os.fsdecode(entry.path) for entry in pack(script, private).entries if entry.data is not None}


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


def test_a_large_folder_is_refused_before_it_is_read(tmp_path):
    make(tmp_path, {"main.py": ""})
    with open(tmp_path / "model.bin", "wb") as file:
        file.truncate(1 << 36)
    with pytest.raises(Refused, match=r"more than 64 MiB \(model.bin is 65536 MiB\).*lookaheadignore"):
        pack(tmp_path / "main.py")


def test_too_many_files_are_refused(tmp_path):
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
    ],
)
def test_standard_input_is_wanted_only_by_scripts_that_mention_it(tmp_path, source, reads):
    make(tmp_path, {"main.py": source, "helpers/io.py": "ask_user = lambda: input('?')", "other.py": "input()"})
    assert pack(tmp_path / "main.py").reads_stdin() is reads


def reread(serialised):
    return bundle.read(bundle.compress(serialised), bundle.hash_of(serialised))


@given(st.lists(st.tuples(st.text("a./", max_size=6), st.booleans()), max_size=4))
def test_no_accepted_bundle_names_a_path_outside_its_folder(paths):
    rows = tuple((path.encode(), None if is_folder else b"", False) for path, is_folder in paths)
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


@pytest.mark.parametrize("value", [1, (1,), (1, 2), (1, (1,)), (1, (("text", b"", False),)), (2, ())])
def test_a_malformed_bundle_is_refused(value):
    with pytest.raises(BadBundle):
        reread(wire.pack(value))


def test_a_bundle_must_match_its_hash_and_cannot_swell():
    with pytest.raises(BadBundle, match="hash"):
        bundle.read(bundle.compress(bundle.serialise([])), "0" * 64)
    with pytest.raises(BadBundle, match="more than 64 MiB"):
        bundle.read(zlib.compress(bytes(bundle.MAX_BUNDLE + 1), 1), "0" * 64)
