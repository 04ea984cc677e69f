"""Only cluster.toml says where the bucket is, and only the bucket can say that an object is missing."""

import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from lookahead.core.config import ObjectStore
from lookahead.store.bucket import Bucket
from lookahead.store.objects import Unavailable

pytestmark = pytest.mark.quick

NO_SUCH_KEY = "<Error><Code>NoSuchKey</Code></Error>"


def answering(requests, text=NO_SUCH_KEY):
    async def answer(request):
        requests.append(request)
        return web.Response(status=404, text=text)

    return RawTestServer(answer)


def bucket_at(server):
    return Bucket(ObjectStore(f"http://127.0.0.1:{server.port}", "runs", "a", "b"))


async def test_the_shells_variables_change_neither_its_place_nor_its_keys(monkeypatch):
    async with answering(named := []) as server, answering(astray := []) as other:
        monkeypatch.setenv("AWS_ENDPOINT_URL_S3", f"http://127.0.0.1:{other.port}")
        monkeypatch.setenv("AWS_SESSION_TOKEN", "of another account")
        assert await bucket_at(server).get(["object"]) == {}
    assert not astray and "x-amz-security-token" not in named[0].headers


@pytest.mark.parametrize("text", ["no route", "", "<Error><Code>NoSuchBucket</Code></Error>"])
async def test_any_other_404_is_an_outage(text):
    async with answering([], text) as server:
        with pytest.raises(Unavailable):
            await bucket_at(server).get(["object"])


async def test_a_delete_needs_no_bulk_call_and_may_find_its_object_gone():
    async with answering(requests := []) as server:
        await bucket_at(server).remove(["one", "two"])
    assert [request.method for request in requests] == ["DELETE"] * 2
