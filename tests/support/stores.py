"""A gateway's view of the store, with no gateway around it."""

from contextlib import asynccontextmanager

from lookahead.core.machine import Process
from lookahead.core.sealing import Seal
from lookahead.store.members import Members, Report
from lookahead.store.postgres import PostgresStore
from lookahead.store.queue import Queue
from support.stand_in_runner import JOB

REPORT = Report("gateway", Process.current(), {})


@asynccontextmanager
async def joined(conninfo, boot="a", key=b"k" * 32, bucket=None):
    store = PostgresStore(conninfo, boot, key, bucket=bucket)
    try:
        await store.open()
        store.queue, store.members = Queue(store.primary, boot, Seal(key), store.cipher), Members(store.primary, boot)
        await store.members.beat(REPORT, {}, False)
        await store.put_bundle(JOB.bundle, b"folder")
        yield store
    finally:
        await store.close()
