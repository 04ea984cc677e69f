"""A folder of over 64 MiB is shipped in parts."""

import asyncio
import os
import random
import subprocess
import sys

import pytest
from support.clusters import primary
from support.scripts import LOOKAHEAD

from lookahead import Client
from lookahead.client.folder import pack
from lookahead.core import bundle
from lookahead.core.bundle import BadBundle, Entry
from lookahead.core.config import load
from lookahead.core.errors import UsageError
from lookahead.runner.feeding import feed_thread

SCRIPT = """
import subprocess
subprocess.run("md5sum data/*; stat -c '%n %a %h %Y' data/*", shell=True, check=True)
"""


@pytest.fixture
def script(tmp_path):
    (data := tmp_path / "code/data").mkdir(parents=True)
    for name, size in {"large": 41 << 20, "medium": 20 << 20, "other": 15 << 20, "small": 5, "empty": 0}.items():
        (data / name).write_bytes(random.Random(name).randbytes(size))
    os.link(data / "large", data / "twin")
    (data / "large").chmod(0o444)
    (path := data.parent / "main.py").write_text(SCRIPT)
    return path


def test_it_arrives_whole_and_only_changed_parts_are_sent_again(cluster, script):
    client, count = Client(cluster.config), "SELECT count(*) FROM lookahead.bundles"
    with primary(load(cluster.config)) as store:
        for run, bundles in ("first", 17), ("second", 19):
            plain = subprocess.check_output([sys.executable, script], cwd=script.parent)
            assert client.run(script, run_id=run).stdout == plain
            assert store.execute(count).fetchall() == [(bundles,)]
            with open(script.parent / "data/medium", "r+b") as file:
                file.write(b"changed")
        store.execute("UPDATE lookahead.bundles SET added = added - interval '1 hour'")
        client.delete("first")
        verdict = subprocess.run([*LOOKAHEAD, "verify", "--cluster", cluster.config, "second"], capture_output=True)
        assert b"is verified" in verdict.stdout, verdict
        client.prune(0)
        assert store.execute(count).fetchall() == [(0,)]


@pytest.mark.processes
def test_a_file_that_changes_before_its_upload_is_refused(script):
    shipment = pack(script)
    os.truncate(script.parent / "data/medium", 1)
    with pytest.raises(UsageError, match="has changed since"):
        shipment.upload(lambda *_: shipment.bulk.hashes)


@pytest.mark.processes
@pytest.mark.parametrize("path", [b"link", b"../outside", b"folder"])
def test_a_part_writes_only_to_its_bundles_files(tmp_path, path):
    part = bundle.serialise_part([(path, b"text")], b"")
    entries = [Entry(b"folder", None), Entry(b"link", b"../outside", is_link=True)]
    with pytest.raises(BadBundle):
        bundle.unpack(entries, str(tmp_path / "copy"), [bundle.read(bundle.compress(part), bundle.hash_of(part))])
    assert not (tmp_path / "outside").exists()


@pytest.mark.processes
async def test_unpacking_can_be_cancelled_while_a_part_does_not_come():
    asked = asyncio.Event()

    async def fetch():
        asked.set()
        await asyncio.Event().wait()

    fetches = (fetch() for _ in range(9))
    feeding = asyncio.create_task(feed_thread(fetches, list))
    await asked.wait()
    feeding.cancel()
    await asyncio.wait([feeding])
    assert feeding.cancelled()
