"""What `submit` ships follows git's own rules, and `.lookaheadignore` comes last."""

import os
import random
import subprocess

import pytest

from lookahead.client.folder import pack

pytestmark = pytest.mark.processes

NAMES = ["a", "b", "ab", "a.txt", "b.pem", ".x", "a b", "c ", "é", "[a]", "#a", "!b", "A", "1", "-", "]"]
PARTS = [*NAMES, *["*", "**"] * 4, "*.txt", "*.pem", "a*", "?", "??", "[ab]", "[!a]*", "[a-c]*", "[]-]", "[^.]*", "[a"]
PARTS += [r"\#a", r"\!b", r"c\ ", r"\[a]", "[[:upper:][:digit:]]", "[[:nope:]]", "[b-a]", "**b", "a\\", "***"]


@pytest.fixture(autouse=True)
def own_git_settings(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_CONFIG_HOME", str(tmp_path / "settings"))
    monkeypatch.setenv("GIT_CONFIG_GLOBAL", str(tmp_path / "gitconfig"))
    monkeypatch.setenv("GIT_CONFIG_NOSYSTEM", "1")


def make(root, files):
    for name, text in files.items():
        (root / name).parent.mkdir(parents=True, exist_ok=True)
        (root / name).write_text(text)


def shipped(script):
    return {os.fsdecode(entry.path) for entry in pack(script).entries if entry.data is not None} - {script.name}


def patterns(chance):
    def line():
        path = "/".join(chance.choices(PARTS, k=chance.choice([1, 1, 1, 2, 2, 3])))
        return chance.choice(["", "", "!"]) + chance.choice(["", "", "/"]) + path + chance.choice(["", "", "/", "  "])

    return "".join(line() + chance.choice(["\n", "\r\n"]) for _ in range(chance.randrange(6)))


def grow(folder, chance, depth):
    folder.mkdir()
    (folder / ".gitignore").write_text(patterns(chance))
    for name in chance.sample(NAMES, 6):
        grow(folder / name, chance, depth - 1) if depth and chance.random() < 0.4 else (folder / name).touch()


def test_random_trees_ship_what_git_would_add(tmp_path):
    for seed in range(300):
        root, chance = tmp_path / str(seed), random.Random(seed)
        grow(root, chance, 3)
        subprocess.run(["git", "init", "-q", root], check=True)
        make(tmp_path, {"settings/git/ignore": patterns(chance), f"{seed}/.git/info/exclude": patterns(chance)})
        (root / "main.py").touch()
        listed = subprocess.check_output(["git", "ls-files", "-z", "--others", "--exclude-standard"], cwd=root)
        assert shipped(root / "main.py") == set(os.fsdecode(listed).split("\0")) - {"", "main.py"}, seed


@pytest.mark.parametrize(
    ("rules", "expected"),
    [
        ({".lookaheadignore": "a.csv", "data/.gitignore": "!*.csv"}, {"data/b.pem", "data/raw/c.csv"}),
        ({".lookaheadignore": "!data/a.csv", "data/.gitignore": "*"}, {"data/a.csv"}),
        ({".lookaheadignore": "!data/raw/c.csv", ".gitignore": "data/"}, {"data/raw/c.csv"}),
        ({".lookaheadignore": "!data/", ".gitignore": "data/\n*.pem"}, {"data/a.csv", "data/raw/c.csv"}),
        ({".lookaheadignore": "!data/**", ".gitignore": "data\n*.csv"}, {"data/a.csv", "data/b.pem", "data/raw/c.csv"}),
        ({".lookaheadignore": "!*.csv", ".gitignore": "raw/\n*.csv"}, {"data/a.csv", "data/b.pem"}),
    ],
)
def test_lookaheadignore_has_the_last_word(tmp_path, rules, expected):
    make(tmp_path, dict.fromkeys(["main.py", "data/a.csv", "data/b.pem", "data/raw/c.csv"], "") | rules)
    assert shipped(tmp_path / "main.py") - set(rules) == expected
