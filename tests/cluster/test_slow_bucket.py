"""A slow link to the bucket makes uploads slow, and only a dead one makes them fail."""

import asyncio

import pytest
from support.virtual import run_virtually

from lookahead.core.config import ObjectStore
from lookahead.store.bucket import Bucket
from lookahead.store.objects import Unavailable

pytestmark = pytest.mark.quick

MB = 1 << 20


class Link:
    """Stands in for the bucket's client. The uploads under way share its bytes equally."""

    def __init__(self, bytes_a_second):
        self.bytes_a_second, self.stored, self.under_way, self.most, self.begun = bytes_a_second, set(), 0, 0, 0

    async def put_async(self, name, data, use_multipart):
        self.under_way, self.begun, left = self.under_way + 1, self.begun + 1, len(data)
        self.most = max(self.most, self.under_way)
        try:
            while left > 0:
                await asyncio.sleep(0.25)
                left -= self.bytes_a_second / 4 / self.under_way
            self.stored.add(name)
        finally:
            self.under_way -= 1


def bucket_on(link):
    bucket = Bucket(ObjectStore("http://127.0.0.1:1", "runs", "unused", "unused"))
    bucket._uploader = link
    return bucket


def pieces(prefix, count, size=MB):
    return {f"{prefix}{number}": bytes(size) for number in range(count)}


@pytest.mark.parametrize(("rate", "count", "size"), [(400_000, 16, MB), (20_000, 40, MB), (100_000, 1, 16 * MB)])
def test_one_call_stores_everything_over_a_slow_link(rate, count, size):
    run_virtually(bucket_on(link := Link(rate)).put(objects := pieces("piece", count, size)))
    assert link.stored == set(objects)


def test_uploads_go_one_at_a_time_only_while_the_link_is_slow():
    async def main():
        bucket, seen = bucket_on(link := Link(0)), []
        for rate in 400_000, 400_000, 40 * MB, 40 * MB:
            link.bytes_a_second, link.most, link.begun = rate, 0, 0
            await bucket.put(pieces("piece", 16))
            seen.append((link.most, link.begun))
        return seen

    assert run_virtually(main()) == [(16, 32), (1, 16), (1, 16), (16, 16)]


def test_a_dead_link_fails_after_one_lone_upload():
    with pytest.raises(Unavailable, match="has not taken 1,048,576 bytes"):
        run_virtually(bucket_on(link := Link(0)).put(pieces("piece", 100)))
    assert (link.begun, link.under_way) == (17, 0)
