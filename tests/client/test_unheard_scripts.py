"""No command goes by a run's end while one of its scripts may still live on a runner that is cut off."""

import asyncio
import uuid

import pytest
from support.waiting import wait_until

from lookahead import Client
from lookahead.client import Conflict
from lookahead.store.base import Batch
from lookahead.store.postgres import PostgresStore
from lookahead.store.record import Place, place_row


async def add_script(config, run, epoch):
    """Record that an earlier attempt was started on a machine that no gateway can reach."""
    store = PostgresStore(config.conninfo(), "test", *config.data_keys("records"))
    try:
        await store.open()
        assert not await store.write([Batch(run, epoch, [place_row(epoch - 1, Place("far", "boot", (), "", ()))])])
    finally:
        await store.close()


def test_each_command_refuses_until_the_operator_vouches_for_the_machine(cluster, scripts):
    client, name = Client(cluster.config), uuid.uuid4().hex
    script, run = scripts.write("import time\nprint('on', flush=True)\ntime.sleep(600)"), f"{name}.1"
    client.submit_batch(script, each=[1], name=name, submitter=name)
    wait_until(lambda: next(client.results(name)).stdout)
    asyncio.run(add_script(client.config, run, client.show(run).epoch))
    for command in (
        lambda: client.cancel(run),
        lambda: client.cancel_batch(name),
        lambda: client.cancel_all(submitter=name),
        lambda: client.retry(run),
        lambda: client.delete(run, force=True),
        lambda: client.delete_batch(name, force=True),
    ):
        with pytest.raises(Conflict, match=r"far has not said .* cancel --force"):
            command()
    assert client.cancel_all(state="queued", submitter=name) == []
    assert client.prune(0, states=["cancelled"], submitter=name) == {}
    assert scripts.cli("cancel", "--cluster", cluster.config, "--force", "--batch", name).code == 0
    assert client.prune(0, states=["cancelled"], submitter=name) == {"cancelled": 1}


def test_a_row_that_waits_for_its_turn_again_is_asked_about_too(cluster, scripts):
    client, name = Client(cluster.config), uuid.uuid4().hex
    script, run = scripts.write("import time\nprint('on', flush=True)\ntime.sleep(600)"), f"{name}.2"
    client.submit_batch(script, each=[1, 2], name=name)
    wait_until(lambda: all(row.stdout for row in client.results(name)))
    asyncio.run(add_script(client.config, run, client.show(run).epoch))
    with pytest.raises(Conflict, match="far has not said"):
        client.cancel_batch(name)
    client.submit_batch(script, each=[1, 2], name=name, max_live=1, start=False)
    client.resume_batch(name)
    for command in (lambda: client.cancel_batch(name), lambda: client.delete_batch(name, force=True)):
        with pytest.raises(Conflict, match="far has not said"):
            command()
    client.cancel_batch(name, force=True)
