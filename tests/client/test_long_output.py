"""Every reader gets all that a cluster run has printed, however much that is."""

import json
import subprocess
from zlib import crc32

import httpx
from support.scripts import LOOKAHEAD

from lookahead import Client
from lookahead.core import config

# Each piece ends inside a character or a line.
SOURCE = """
for number in range(76):
    print(number, "€" * 50_000, "x" * 850_000)
open("made", "w").write("kept")
print("the last", "line")
"""
PRINTED = "".join(f"{n} {'€' * 50_000} {'x' * 850_000}\n" for n in range(76)) + "the last line\n"


def test_every_reader_gets_output_past_64_mib(cluster, tmp_path):
    (script := tmp_path / "main.py").write_text(SOURCE)
    (tmp_path / "rows.txt").write_text("one\n")
    loaded, client, run = config.load(cluster.config), Client(cluster.config), "long.1"

    def command(name, *words):
        words = [*LOOKAHEAD, name, "--cluster", cluster.config, *words]
        return subprocess.run(words, capture_output=True, stdin=subprocess.DEVNULL, check=True).stdout

    def get(path):
        url, headers = loaded.api_url(loaded.of_role("gateway")[0]), {"Authorization": f"Bearer {loaded.secret}"}
        return httpx.get(url + path, headers=headers, timeout=None, trust_env=False).raise_for_status().content

    readers = {
        "submit": lambda: command("submit", "--wait", "--each", tmp_path / "rows.txt", "--batch", "long", script),
        "logs": lambda: command("logs", run),
        "logs -f": lambda: command("logs", "-f", run),
        "stdout by HTTP": lambda: get(f"/v1/runs/{run}/stdout"),
        "results by HTTP": lambda: json.loads(get("/v1/batches/long/results"))["stdout"].encode(),
    }
    assert {name: crc32(read()) for name, read in readers.items()} == dict.fromkeys(readers, crc32(PRINTED.encode()))
    assert b"the last line" in get(f"/run?id={run}")
    assert b"is verified" in command("verify", run)
    assert [file.path for file in client.files(run, tmp_path / "got")] == ["made"]
    assert (tmp_path / "got/made").read_text() == "kept"
