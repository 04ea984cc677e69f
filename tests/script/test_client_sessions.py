"""What a Redis, mail or gRPC session had at the crash is there again on a resume, or the run parks."""

import textwrap

import pytest
from support.servers import grpc_server, sink, smtp_server

from .test_clients import HEAD, cache, emptied, resume  # noqa: F401


def crashed(attempts, port, source, **env):
    """Returns a function that resumes the run."""
    attempts.write(HEAD + textwrap.dedent(source))
    outcome = attempts.run(env={"PORT": str(port), "CRASH": "", **env})
    assert outcome.code == -9, outcome.stderr
    return lambda **env: attempts.run(env={"PORT": str(port), **env})


@pytest.mark.parametrize(
    ("holder", "use", "code"),
    [
        ("redis.Redis(port=PORT).pubsub()", "holder.subscribe('news')", 75),
        ("redis.asyncio.Redis(port=PORT).pipeline()", "await holder.watch('n')", 75),
        ("redis.asyncio.Redis(port=PORT)", "await holder.execute_command('SELECT', 2)", 75),
        ("None", "with redis.Redis(port=PORT) as own, own.pubsub() as news: news.subscribe('news')", 0),
    ],
)
def test_a_tool_is_not_skipped_if_its_redis_session_outlives_it(attempts, cache, holder, use, code):  # noqa: F811
    source = f"""
    import asyncio, redis, redis.asyncio

    @tool
    async def begin(holder):
        {use}

    async def main():
        redis.Redis(port=PORT).ping()
        await begin({holder})
        stop()

    asyncio.run(main())
    """
    outcome = crashed(attempts, cache.port, source.replace("port=PORT", "host='127.0.0.1', port=PORT"))()
    assert outcome.code == code and ("outlives it" in outcome.stderr) == bool(code), outcome.stderr


@pytest.mark.parametrize("size", [1, 3000])
def test_a_watch_covers_when_its_key_expires(attempts, cache, size):  # noqa: F811
    source = """
    import redis
    (pipeline := redis.Redis("127.0.0.1", PORT).pipeline()).watch("n")
    stop(), pipeline.multi(), pipeline.set("done", 1).execute()
    """
    cache.rpush("n", *range(size))
    again = crashed(attempts, cache.port, source)
    cache.expire("n", 1000)
    assert again().code == 75 and not cache.get("done")


def test_a_pool_that_was_reset_does_not_select_its_database_again(attempts, cache):  # noqa: F811
    source = """
    import redis
    (client := redis.Redis("127.0.0.1", PORT)).select(2), client.connection_pool.reset()
    stop(), client.rpush("log", 1)
    """
    resume(attempts, cache.port, source, [""], cache.drain)


def test_a_redis_callback_that_keeps_state_is_not_left_out_unasked(attempts, cache):  # noqa: F811
    source = """
    import redis
    seen = []
    (client := redis.Redis("127.0.0.1", PORT)).set_response_callback("GET", lambda value, **_: seen.append(value))
    client.get("n"), stop()
    """
    assert "code-in-statement" in crashed(attempts, cache.port, source)().stderr


@pytest.mark.parametrize(("method", "code"), [("data", 75), ("sendmail", 0)])
def test_a_mail_subclass_is_not_left_out_unasked(attempts, method, code):
    source = f"""
    import smtplib
    class Mailer(smtplib.SMTP):
        def {method}(self, *args):
            self.receipt = super().{method}(*args)
            return self.receipt
    (smtp := Mailer("127.0.0.1", PORT, "me")).starttls(), smtp.login("me", "word")
    smtp.sendmail(smtp.user + "@a.test", "b@b.test", "hello"), stop(), print(smtp.receipt)
    """
    with smtp_server() as (port, mails):
        outcome = crashed(attempts, port, source)()
    assert (outcome.code, "such as `data`" in outcome.stderr, mails) == (code, bool(code), ["hello"]), outcome.stderr


def test_an_envelope_outlasts_a_refusal_of_its_data(attempts):
    source = """
    import contextlib, smtplib
    (smtp := smtplib.SMTP("127.0.0.1", PORT, "me")).starttls(), smtp.login("me", "word"), smtp.mail("a@a.test")
    with contextlib.suppress(smtplib.SMTPDataError):
        smtp.data("too soon")
    stop(), print(smtp.rcpt("b@b.test"), smtp.data("hello"))
    """
    with smtp_server() as (port, mails):
        resume(attempts, port, source, [""], emptied(mails))


@pytest.mark.parametrize(
    ("name", "code"), [("tenant", 75), ("page-token", 75), ("authorization", 0), ("traceparent", 0)]
)
def test_grpc_metadata_is_compared_as_headers_are(attempts, name, code):
    source = f"""
    import grpc
    grpc.insecure_channel(f"127.0.0.1:{{PORT}}").unary_unary("/test/add")(b"1", None, [({name!r}, os.environ["WHO"])])
    stop()
    """
    with grpc_server() as (port, heard):
        assert (crashed(attempts, port, source, WHO="ann")(WHO="bob").code, heard) == (code, ["1"])


def test_a_packages_log_handler_does_not_send_its_events_again(attempts, tmp_path):
    (folder := tmp_path / "site-packages").mkdir()
    (folder / "collector.py").write_text(
        "import logging, os, socket\n"
        "class Handler(logging.Handler):\n"
        "    def emit(self, record):\n"
        "        with socket.create_connection(('127.0.0.1', os.environ['PORT'])) as line:\n"
        "            line.sendall(b'charged\\n'), line.recv(100)\n"
    )
    source = f"""
    sys.path.append({str(folder)!r})
    import collector, logging
    logging.getLogger().addHandler(collector.Handler()), logging.warning("charged"), stop()
    """
    with sink() as (port, heard):
        assert (crashed(attempts, port, source)().code, heard) == (75, ["charged"])
