"""Which requests are the same, and which may start early."""

import gzip
import json

import httpx
import pytest

from lookahead.core.errors import UsageError
from lookahead.core.messages import Head, Part, Request, Trust
from lookahead.transport import cookies, digest_of, digests, follow_ups, framing, replay_digest_of
from lookahead.transport.routes import Routes

pytestmark = pytest.mark.quick

CHAT = "https://api.test/v1/chat/completions"


def request(url=CHAT, body=b"{}", method="POST", **headers):
    return Request(method, url, tuple((name.replace("_", "-"), value) for name, value in headers.items()), body)


def test_a_retry_count_does_not_count():
    assert digest_of(request(X_Stainless_Retry_Count="1")) == digest_of(request())


@pytest.mark.parametrize("name", ["X-Request-ID", "x-ms-client-request-id", "Idempotency-Key", "traceparent", "Date"])
def test_an_early_request_must_have_an_id_too_but_its_own(name):
    assert digest_of(request(**{name: "1"})) == digest_of(request(**{name: "2"})) != digest_of(request())
    assert replay_digest_of(request(**{name: "1"})) == replay_digest_of(request())


@pytest.mark.parametrize(
    "name", ["X-Merge-Request-Id", "X-Stack-Trace-Id", "X-Datadog-Origin", "X-B3-Tenant", "baggage"]
)
def test_no_header_is_left_out_for_looking_like_an_id(name):
    assert digest_of(request(**{name: "1"})) != digest_of(request(**{name: "2"}))


def test_baggage_counts_but_for_its_trace_ids():
    one, same, other = (request(baggage=f"sentry-trace_id={n},tenant={name}") for n, name in ("1a", "2a", "1b"))
    assert digest_of(one) == digest_of(same) != digest_of(other)


def test_a_guess_does_not_stand_in_for_a_far_less_patient_request():
    short, similar, long, longer, endless = (request()._replace(read_timeout=t) for t in (1, 1.5, 60, 600, None))
    assert digest_of(short) == digest_of(similar) != digest_of(long) == digest_of(longer) == digest_of(endless)
    assert replay_digest_of(short) == replay_digest_of(endless)


def test_the_user_can_name_more():
    named = request(X_Nonce_Test="1", Cookie="odd_test=1")
    digests.ignore(["x-nonce-TEST", "Cookie:odd_test"])
    assert digest_of(named) == digest_of(request())


@pytest.mark.parametrize(
    "other",
    [
        request(body=b"{ }"),
        request(method="PUT"),
        request(url=CHAT + "?a=1"),
        request(Anthropic_Beta="x"),
        request(Range="1"),
    ],
)
def test_what_is_asked_counts_on_replay_too(other):
    assert digest_of(other) != digest_of(request())
    assert replay_digest_of(other) != replay_digest_of(request())


@pytest.mark.parametrize(
    "make",
    [
        lambda who: request(Authorization=who),
        lambda who: request(X_Api_Key=who),
        lambda who: request(Cookie=f"anything={who}"),
        lambda who: request(User_Agent=who),
        lambda who: request(url=f"{CHAT}?alt=sse&key={who}"),
        lambda who: request()._replace(trust=Trust(verify=who == "a")),
    ],
)
def test_who_asks_counts_for_a_guess_but_not_on_replay(make):
    assert digest_of(make("a")) != digest_of(make("b"))
    assert replay_digest_of(make("a")) == replay_digest_of(make("b"))


def test_multipart_boundaries_do_not_count():
    def upload(data):
        made = httpx.Request("POST", CHAT, files={"file": data})
        return digest_of(Request("POST", CHAT, framing.decoded(made.headers.raw), made.read()))

    assert upload(b"same") == upload(b"same") != upload(b"other")


@pytest.mark.parametrize(
    ("cookie", "asked", "vary", "counts"),
    [
        ("AWSALB=1", request("http://site.test/page"), "", False),
        ("AWSALB=2", request("http://site.test/page"), "Cookie", True),
        ("balance_currency=2", request("http://site.test/page"), "", True),
        ("route=2", request("http://site.test/page"), "", True),
        ("visits=3", request("http://site.test/page", Authorization="k"), "", True),
        ("edge=4", request(Authorization="k"), "", False),
        ("edge=5", request(Authorization="k"), "Cookie", True),
        ("edge=6", request(), "", True),
        ("sessionid=7", request(Authorization="k"), "", True),
    ],
)
def test_a_cookie_counts_unless_it_is_seen_to_steer(cookie, asked, vary, counts):
    assert digest_of(request(Cookie=cookie)) != digest_of(request())  # The script's own cookies always count.
    cookies.observe(asked, Head(200, "OK", (("Set-Cookie", f"{cookie}; Path=/"), ("Vary", vary))))
    assert (digest_of(request(Cookie=cookie)) != digest_of(request())) == counts


@pytest.mark.parametrize(
    ("pattern", "url", "quota"),
    [
        ("POST */chat/completions", CHAT, "model"),
        ("post */chat/completions", CHAT + "?api-version=1", "model"),
        ("POST /v1/messages", "http://127.0.0.1:1/v1/messages?beta=true", "model"),
        ("* api.test/* quota=small", CHAT, "small"),
        ("POST https://*.test/search", "https://a.test/search", None),
        ("POST */search?kind=web*", "https://a.test/search?kind=web&q=1", None),
    ],
)
def test_patterns_match(pattern, url, quota):
    assert Routes([pattern]).match(request(url)).quota == quota


@pytest.mark.parametrize(
    ("pattern", "url"),
    [
        ("GET */chat/completions", CHAT),
        ("POST */chat/completions", CHAT + "/123/cancel"),
        ("POST */chat/completions", "https://a.test/delete?then=/chat/completions"),
        ("POST /messages", "https://a.test/channels/1/messages"),
        ("POST http://api.test/*", CHAT),
    ],
)
def test_patterns_do_not_match(pattern, url):
    assert Routes([pattern]).match(request(url)) is None


@pytest.mark.parametrize("pattern", ["*/chat/completions", "PSOT */a", "POST */a qouta=model", "POST */a quota=", ""])
def test_a_wrong_pattern_is_refused(pattern):
    with pytest.raises(UsageError, match="route mark"):
        Routes([pattern])


def test_no_mark_lets_a_request_with_a_hosted_tool_start_early():
    asked = request(body=json.dumps({"model": "m", "tools": [{"type": "mcp"}]}).encode())
    assert Routes(["POST *"]).find(asked) and not Routes(["POST *"]).match(asked)


def test_an_aws_signature_does_not_count_but_its_key_does():
    def signed(key, signature):
        scope = f"Credential={key}/20250101/nowhere/bedrock/aws4_request, SignedHeaders=host;x-amz-date"
        return digest_of(
            request(Authorization=f"AWS4-HMAC-SHA256 {scope}, Signature={signature}", X_Amz_Date=signature)
        )

    assert signed("mine", "1") == signed("mine", "2") != signed("yours", "1")


def test_a_follow_up_may_start_early_only_while_its_parent_is_the_runs_own():
    url, routes = "https://api.test/v1/responses", Routes(["models"])

    def follow_up(parent, **more):
        return request(url, json.dumps({"model": "m", "input": "x", "previous_response_id": parent, **more}).encode())

    assert not routes.match(follow_up("resp_1"))
    head = Head(200, "OK", (("Content-Encoding", "gzip"),))
    follow_ups.note([Part("key", 0, gzip.compress(b'{"id": "resp_1", "output": [{"id": "msg_1"}]}'), True, head)])
    assert routes.match(follow_up("resp_1"))
    assert not routes.match(follow_up("resp_2"))
    assert not routes.match(follow_up("resp_1", tools=[{"type": "web_search"}]))
    follow_ups.forget(request(f"{url}/resp_1", b"", "DELETE"))
    assert not routes.match(follow_up("resp_1"))


def test_a_mark_can_vouch_for_a_field():
    asked = request(body=b'{"model": "m", "messages": [], "made_up_option": "x"}')
    assert not Routes(["models"]).match(asked)
    assert Routes(["models harmless=made_up_option"]).match(asked).quota == "model"
