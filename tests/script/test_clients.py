"""Scripts that use Redis, SMTP and gRPC are killed and resumed, and send nothing twice."""

import tempfile
import textwrap
from concurrent.futures import ThreadPoolExecutor

import grpc
import pytest
from support.servers import grpc_server, redis_server, sink, smtp_server

HEAD = """
PORT = int(os.environ["PORT"])

@tool
def pause(place):
    pass

def stop(place=""):
    pause(place)
    crash(place)
"""


def resume(attempts, port, source, places, reset):
    """The resumed run prints and sends what plain Python does. `reset` gives what the server has, and clears it."""
    attempts.write(HEAD + textwrap.dedent(source))
    env = {"PORT": str(port)}
    plain = attempts.scripts.plain(attempts.path, **attempts.how(env))
    assert plain.code == 0, plain.stderr
    wanted = reset()
    for place in places:
        outcome = attempts.run(env=env | {"CRASH": str(place)})
        assert outcome.code == -9, outcome.stderr
    assert attempts.finish(env=env) == plain.stdout
    assert reset() == wanted != []


def emptied(heard):
    return lambda: [heard.pop(0) for _ in list(heard)]


@pytest.fixture
def cache(tmp_path):
    with redis_server(tmp_path) as client:
        client.drain = lambda: client.pipeline().lrange("log", 0, -1).flushall().execute()[0]
        yield client


def test_redis_commands_pipelines_and_transactions(attempts, cache):
    source = """
    import asyncio, redis, redis.asyncio
    cache = redis.Redis("127.0.0.1", PORT)
    push = cache.register_script("return redis.call('rpush', KEYS[1], ARGV[1])")

    async def later(n):
        async with redis.asyncio.Redis(host="127.0.0.1", port=PORT) as client:
            return await client.rpush("log", "async"), await client.pipeline().rpush("log", n).llen("log").execute()

    for n in range(3):
        print(cache.rpush("log", n), cache.pipeline().rpush("log", "piped").llen("log").execute(), push(["log"], [n]))
        try:
            cache.incr("log")
        except redis.ResponseError as error:
            print(repr(error), asyncio.run(later(n)))
        with cache.lock("lock"), cache.pipeline() as pipe:
            pipe.watch("log")
            length = pipe.llen("log")
            stop(n)
            pipe.multi()
            print(pipe.rpush("log", length).execute())
    """
    resume(attempts, cache.port, source, [1, 2], cache.drain)


def test_equal_commands_for_two_databases_do_not_change_places(attempts, cache):
    source = """
    import redis
    for number in [0, 1][:: 1 if "CRASH" in os.environ else -1]:
        redis.Redis("127.0.0.1", PORT, db=number).incr("n"), stop()
    """
    attempts.write(HEAD + textwrap.dedent(source))
    env = {"PORT": str(cache.port)}
    assert attempts.run(env=env | {"CRASH": ""}).code == -9
    assert "another server or account" in attempts.run(env=env).stderr and cache.get("n") == b"1"
    assert attempts.settle("--not-done", env=env).code == 0


def test_a_set_has_the_same_order_on_replay(attempts, cache):
    source = """
    import redis
    client = redis.Redis("127.0.0.1", PORT)
    for n in range(8):
        members = client.smembers(n) if n % 2 else client.pipeline().smembers(n).execute()[0]
        client.rpush("log", *members)
    (pipe := client.pipeline()).watch(0), pipe.smembers(0)
    stop()
    pipe.multi(), pipe.rpush("log", "end").execute()
    """
    attempts.write(HEAD + textwrap.dedent(source))
    for n in range(8):
        cache.sadd(n, *(f"{n}-{member}" for member in range(300)))
    env = {"PORT": str(cache.port)}
    assert attempts.run(env=env | {"CRASH": ""}).code == -9
    attempts.finish(env=env)
    assert cache.llen("log") == 2401


def test_a_watch_covers_a_key_that_the_script_has_not_read(attempts, cache):
    source = """
    import redis
    (pipe := redis.Redis("127.0.0.1", PORT, decode_responses=True).pipeline()).watch("n", "missing")
    stop()
    pipe.multi(), pipe.set("n", 2).execute()
    """
    attempts.write(HEAD + textwrap.dedent(source))
    cache.set("n", 1)
    env = {"PORT": str(cache.port)}
    assert attempts.run(env=env | {"CRASH": ""}).code == -9
    cache.set("n", 10)
    assert attempts.run(env=env).code == 75 and cache.get("n") == b"10"
    cache.set("n", 1)
    assert attempts.run(env=env).code == 0 and cache.get("n") == b"2"


FILLS = {
    "hash": lambda cache, n: cache.hset("k", str(n), 1),
    "set": lambda cache, n: cache.sadd("k", f"m{n}"),
    "zset": lambda cache, n: cache.zadd("k", {n: n}),
    "list": lambda cache, n: cache.rpush("k", n),
    "stream": lambda cache, n: cache.xadd("k", {"n": n}),
    "string": lambda cache, n: cache.setrange("k", n % 3000 * 500, str(n)),
}


@pytest.mark.parametrize("size", [1030, 3001])
@pytest.mark.parametrize("kind", FILLS)
def test_a_watched_key_of_any_kind_is_checked_by_its_content(attempts, cache, kind, size):
    source = """
    import redis
    (pipe := redis.Redis("127.0.0.1", PORT).pipeline()).watch("k")
    stop(1), pipe.ping(), stop(2)
    pipe.multi(), pipe.set("n", 2).execute()
    """
    attempts.write(HEAD + textwrap.dedent(source))
    env = {"PORT": str(cache.port)}
    for n in range(size):
        FILLS[kind](cache, n)
    assert attempts.run(env=env | {"CRASH": "1"}).code == -9
    for n in range(size * (kind == "hash")):  # Reads move a hash's fields about.
        cache.hget("k", str(n))
    assert attempts.run(env=env | {"CRASH": "2"}).code == -9
    FILLS[kind](cache, size)
    assert attempts.run(env=env).code == 75 and not cache.exists("n")


@pytest.mark.parametrize(
    ("watched", "change", "code"),
    [
        ("pipe.hget('k', 1), crash('')", None, 0),
        ("pipe.hget('k', 1), crash('')", 1, 75),
        ("pipe.hget('k', 1), stop()", 2, 75),
        ("pipe.ping(), crash('')", 2, 75),
        ("pipe.hgetall('k'), stop()", None, 0),
    ],
)
def test_a_watched_key_with_no_digest_is_checked_by_the_reads_that_it_guarded(attempts, cache, watched, change, code):
    source = f"""
    import redis
    (pipe := redis.Redis("127.0.0.1", PORT, username="plain", password="any").pipeline()).watch("k"), {watched}
    pipe.multi(), pipe.set("n", 2).execute()
    """
    attempts.write(HEAD + textwrap.dedent(source))
    cache.execute_command("ACL SETUSER plain on nopass ~* +@all -eval"), cache.hset("k", 1, 1)
    env = {"PORT": str(cache.port)}
    assert attempts.run(env=env | {"CRASH": ""}).code == -9
    if change:
        cache.hset("k", change, 2)
    assert attempts.run(env=env).code == code and cache.exists("n") == (not code)


@pytest.mark.parametrize("call", ["client.incr('n')", "asyncio.run(client.incr('n'))"], ids=["thread", "task"])
def test_equal_calls_of_a_thread_or_task_to_two_databases_do_not_change_places(attempts, cache, call):
    source = f"""
    import asyncio, redis.asyncio, threading
    def work():
        for db in "01" if "CRASH" in os.environ else "10":
            client = redis{".asyncio" * ("asyncio" in call)}.Redis(host="127.0.0.1", port=PORT, db=int(db))
            {call}, stop()
    (thread := threading.Thread(target=work)).start(), thread.join()
    """
    attempts.write(HEAD + textwrap.dedent(source))
    env = {"PORT": str(cache.port)}
    assert attempts.run(env=env | {"CRASH": ""}).code == -9
    outcome = attempts.run(env=env)
    assert outcome.code == 75 and "on another server or account" in outcome.stderr and cache.get("n") == b"1"


def test_a_grpc_stream_that_fails_to_begin_fails_alike_on_replay(attempts):
    source = """
    import grpc
    (channel := grpc.insecure_channel(f"127.0.0.1:{PORT}")).unary_unary("/test/add")(b"a")
    for spell in [channel.unary_stream("/test/spell", serialize) for serialize in (int, bytes)]:
        try:
            spell(b"a")
        except (grpc.RpcError, ValueError) as error:
            print(type(error)), channel.close()
    stop()
    """
    with grpc_server() as (port, heard):
        resume(attempts, port, source, [""], emptied(heard))


def test_a_grpc_stream_ends_at_a_response_that_cannot_be_read(attempts):
    source = """
    import grpc
    stream = grpc.insecure_channel(f"127.0.0.1:{PORT}").unary_stream("/test/spell", bytes, int)(b"12x4")
    try:
        for number in stream:
            print(number)
    except grpc.RpcError as error:
        print(error is stream, stream.code(), stream.details(), stream.cancelled())
    stop()
    """
    with grpc_server() as (port, heard):
        resume(attempts, port, source, [""], emptied(heard))


@pytest.mark.parametrize(("key", "shown"), [("n", "a look at the watched keys"), ("version", "GET")])
def test_a_watched_key_that_changed_while_the_run_was_down_parks_it(attempts, cache, key, shown):
    source = f"""
    import redis
    pipe = redis.Redis("127.0.0.1", PORT).pipeline()
    pipe.watch({key!r})
    n = int(pipe.get("n"))
    stop()
    pipe.multi()
    pipe.set("n", n + 1).execute()
    """
    attempts.write(HEAD + textwrap.dedent(source))
    env = {"PORT": str(cache.port)}
    cache.set("n", 1)
    assert attempts.run(env=env | {"CRASH": ""}).code == -9
    cache.set("n", 10)
    outcome = attempts.run(env=env)
    assert outcome.code == 75 and f"but {shown} gave another result" in outcome.stderr and cache.get("n") == b"10"


def test_a_mail_session_is_opened_again(attempts):
    source = """
    import smtplib
    from email.message import EmailMessage
    with smtplib.SMTP("127.0.0.1", PORT, "me") as smtp:
        smtp.starttls()
        smtp.login("me", "word")
        for n in range(3):
            message = EmailMessage()
            message["From"], message["To"] = "a@a.test", "b@b.test"
            message.add_attachment(b"%d" % n, maintype="a", subtype="b")
            message.set_boundary("edge")
            print(smtp.send_message(message), smtp.has_extn("auth"))
            try:
                smtp.sendmail("a@a.test", "nobody@b.test", "lost")
            except smtplib.SMTPRecipientsRefused as error:
                print(error.recipients)
            smtp.mail("a@a.test"), smtp.rcpt("b@b.test")
            stop(n)
            print(smtp.data(f"by hand {n}"))
        stop("last")
    """
    with smtp_server() as (port, mails):
        resume(attempts, port, source, [0, 2, "last"], emptied(mails))


def test_grpc_calls_streams_and_errors(attempts):
    source = """
    import grpc
    channel = grpc.insecure_channel(f"127.0.0.1:{PORT}")
    grpc.channel_ready_future(channel).result(60)
    add = channel.unary_unary("/test/add", str.encode, bytes.decode)
    for n in range(3):
        value, call = add.with_call(str(n))
        print(value, call.code(), call.trailing_metadata(), channel.stream_unary("/test/join")(iter([b"a", b"b"])))
        print(list(stream := channel.unary_stream("/test/spell")(b"abc")), stream.code())
        try:
            add("bad")
        except grpc.RpcError as error:
            print(error.code(), error.details(), isinstance(error, grpc.Call))
        stop(n)
    """
    with grpc_server() as (port, heard):
        resume(attempts, port, source, [1, 2], emptied(heard))


def test_a_script_that_uses_grpc_is_still_looked_ahead_of(scripts):
    source = """
    import grpc, os
    from agent_tools import ask
    add = grpc.insecure_channel("127.0.0.1:" + os.environ["PORT"]).unary_unary("/test/add")
    add(b"before")
    print([ask(f"question {n}") for n in range(4)])
    add(b"after")
    """
    with grpc_server() as (port, heard):
        scripts.same(scripts.write(source), env={"PORT": str(port)}, together=4)
        assert heard == ["before", "after"] * 2


def test_a_tool_that_made_an_unrecorded_grpc_call_is_skipped(attempts):
    source = """
    import asyncio, grpc

    @tool
    async def add(n):
        async with grpc.aio.insecure_channel(f"127.0.0.1:{PORT}") as channel:
            return await channel.unary_unary("/test/add")(b"%d" % n)

    for n in range(3):
        print(asyncio.run(add(n)))
        stop(n)
    """
    with grpc_server() as (port, heard):
        resume(attempts, port, source, [1], emptied(heard))


def test_a_watch_guards_what_the_client_reads(attempts, cache):
    source = """
    import redis
    client = redis.Redis("127.0.0.1", PORT)
    def take(pipe):
        n = int(client.get("n"))
        stop()
        pipe.multi(), pipe.set("n", n + 1)
    client.transaction(take, "n")
    """
    attempts.write(HEAD + textwrap.dedent(source))
    env = {"PORT": str(cache.port)}
    cache.set("n", 1)
    assert attempts.run(env=env | {"CRASH": ""}).code == -9
    cache.set("n", 10)
    assert attempts.run(env=env).code == 75 and cache.get("n") == b"10"
    cache.set("n", 1)
    assert attempts.run(env=env).code == 0 and cache.get("n") == b"2"


@pytest.mark.parametrize("select", ["pipeline().select(1).execute()", "execute_command('SELECT 1')"])
def test_the_database_that_was_selected_is_selected_again(attempts, cache, select):
    source = f"""
    import redis
    client = redis.Redis("127.0.0.1", PORT)
    client.rpush("log", 0), client.{select}
    stop()
    client.rpush("log", 1)
    """
    resume(attempts, cache.port, source, [""], cache.drain)


def test_a_grpc_upload_may_fill_one_message_again_and_a_replayed_stream_is_a_future(attempts):
    source = """
    import grpc
    channel = grpc.insecure_channel(f"127.0.0.1:{PORT}")
    def chunks():
        chunk = bytearray(1)
        for chunk[0] in b"abc":
            yield chunk
    channel.stream_unary("/test/join", bytes)(chunks())
    stream = channel.unary_stream("/test/spell")(b"abc")
    print(list(stream), stream.done(), stream.cancelled(), stream.exception(), isinstance(stream, grpc.Future))
    stream.add_done_callback(lambda ended: print(ended.code()))
    stop()
    """
    with grpc_server() as (port, heard):
        resume(attempts, port, source, [""], emptied(heard))


REDIS_CASES = {
    "a setting that ended with its connection": """
        with (client := redis.Redis("127.0.0.1", PORT)):
            client.select(3)
        """,
    "one connection of its own": """
        (client := redis.Redis("127.0.0.1", PORT, single_connection_client=True)).rpush("log", 0)
        """,
    "an alarm that the client swallows": """
        def ring(*_):
            raise TimeoutError
        signal.signal(signal.SIGALRM, ring)
        def read_late(connection, *args, read=redis.Connection.read_response, **options):
            if signal.getitimer(signal.ITIMER_REAL)[0]:
                signal.setitimer(signal.ITIMER_REAL, 0.01), time.sleep(600)
            return read(connection, *args, **options)
        redis.Connection.read_response = read_late
        (client := redis.Redis("127.0.0.1", PORT)).ping()
        signal.alarm(600)
        print(client.get("jobs"))
        """,
    "a read that a task gave up on": """
        async def wait_and_add():
            async with redis.asyncio.Redis(host="127.0.0.1", port=PORT) as own:
                await own.ping()
                try:
                    print(await asyncio.wait_for(own.xread({"jobs": "0"}, block=0), 0.3))
                except TimeoutError:
                    await own.xadd("jobs", {"a": 1})
        asyncio.run(wait_and_add())
        client = redis.Redis("127.0.0.1", PORT)
        """,
}


@pytest.mark.parametrize("case", REDIS_CASES)
def test_a_redis_client_resumes(attempts, cache, case):
    source = f"import asyncio, redis, redis.asyncio{textwrap.dedent(REDIS_CASES[case])}stop()\nclient.rpush('log', 1)"
    resume(attempts, cache.port, source, [""], cache.drain)


def test_a_mail_session_that_replay_has_left_open_has_a_socket(attempts):
    source = """
    import smtplib
    (smtp := smtplib.SMTP("127.0.0.1", PORT, "me")).starttls(), smtp.login("me", "word")
    stop()
    if smtp.sock:
        smtp.sendmail("a@a.test", "b@b.test", "hello")
    """
    with smtp_server() as (port, mails):
        resume(attempts, port, source, [""], emptied(mails))


def test_a_grpc_stream_can_be_cancelled_and_a_deadline_covers_an_upload(attempts):
    source = """
    import grpc, itertools, threading
    channel = grpc.insecure_channel(f"127.0.0.1:{PORT}")
    stream = channel.unary_stream("/test/spell")(b"a" * 1_000_000)
    print(next(stream), stream.cancel(), stream.cancelled())
    try:
        channel.stream_unary("/test/join")((time.sleep(0.05) or b"" for _ in itertools.count()), timeout=0.2)
    except grpc.RpcError as error:
        print(error.code())
    stop()
    """
    with grpc_server() as (port, heard):
        resume(attempts, port, source, [""], lambda: [len(one) for one in emptied(heard)() if one])


def test_settling_a_connection_does_not_repeat_the_tools_that_sent_on_it(attempts):
    source = """
    import socket
    line = socket.create_connection(("127.0.0.1", PORT))
    @tool
    def order(what):
        line.sendall(what + b"\\n")
        return line.recv(4096)
    order(b"one")
    stop()
    """
    attempts.write(HEAD + textwrap.dedent(source))
    with sink() as (port, heard):
        env = {"PORT": str(port)}
        assert [attempts.run(env=env | more).code for more in ({"CRASH": ""}, {})] == [-9, 75]
        assert attempts.settle("--not-done", env=env).code in (0, 75) and heard == ["one"]


def test_a_grpc_upload_stops_drawing_once_its_call_has_ended(attempts):
    source = """
    import grpc
    drawn = []
    def chunks():
        while len(drawn) < 20_000:
            yield drawn.append(1) or bytes(1000)
    try:
        grpc.insecure_channel(f"127.0.0.1:{PORT}").stream_unary("/test/missing")(chunks())
    except grpc.RpcError:
        print(len(drawn) < 20_000)
    """
    attempts.write(HEAD + textwrap.dedent(source))
    with grpc_server() as (port, _):
        assert attempts.finish(env={"PORT": str(port)}) == "True\n"


UPLOAD = """
    import grpc, random
    join = grpc.insecure_channel(f"127.0.0.1:{PORT}").stream_unary("/test/join")
    def chunks():
        for n in range(3):
            print(random.random() < 2), stop(n)
            yield os.environ.get("CHUNK", str(n)).encode()
    print(join(chunks())), stop("sent")
    """


def test_replay_draws_a_grpc_uploads_requests_again(attempts):
    with grpc_server() as (port, heard):
        resume(attempts, port, UPLOAD, ["sent"], emptied(heard))


def test_it_parks_if_they_differ(attempts):
    attempts.write(HEAD + textwrap.dedent(UPLOAD))
    with grpc_server() as (port, heard):
        assert attempts.run(env={"PORT": str(port), "CRASH": "sent"}).code == -9
        assert "other requests" in attempts.run(env={"PORT": str(port), "CHUNK": "x"}).stderr and heard == ["012"]


@pytest.mark.parametrize(("flag", "sent"), [("--not-done", 1), ("--done", 0)])
def test_an_upload_that_was_cut_short_is_settled(attempts, flag, sent):
    attempts.write(HEAD + textwrap.dedent(UPLOAD))
    with grpc_server() as (port, heard):
        env = {"PORT": str(port)}
        assert [attempts.run(env=env | more).code for more in ({"CRASH": "1"}, {})] == [-9, 75]
        assert attempts.settle(flag, env=env | {"CRASH": "sent"}).code == 130
        assert attempts.finish(env=env).count("True") == 3 and heard.count("012") == sent


def test_an_uploads_generator_may_wait_for_the_server(attempts, tmp_path):
    source = f"""
    import grpc
    def chunks():
        yield b"first"
        while not os.path.exists({str(tmp_path / "heard")!r}):
            time.sleep(0.01)
    print(grpc.insecure_channel(f"127.0.0.1:{{PORT}}").stream_unary("/test/take")(chunks()))
    """
    take = lambda requests, _: b"".join((tmp_path / "heard").touch() or one for one in requests)  # noqa: E731
    handlers = {"take": grpc.stream_unary_rpc_method_handler(take)}
    server = grpc.server(ThreadPoolExecutor(1), [grpc.method_handlers_generic_handler("test", handlers)])
    port = server.add_insecure_port("127.0.0.1:0")
    server.start(), attempts.write(HEAD + textwrap.dedent(source))
    try:
        assert attempts.finish(env={"PORT": str(port)}) == "b'first'\n"
    finally:
        server.stop(0).wait()


@pytest.mark.xfail(raises=AssertionError, reason="the generator runs on the thread that made the call")
def test_a_grpc_upload_fails_while_its_generator_is_waiting(attempts):
    source = """
    import grpc, threading
    has_failed, waits = threading.Event(), []
    def chunks():
        yield waits.append(has_failed.wait(3)) or b""
    try:
        grpc.insecure_channel(f"127.0.0.1:{PORT}").stream_unary("/test/join")(chunks(), timeout=1)
    except grpc.RpcError:
        print(waits), has_failed.set()
    """
    attempts.write(HEAD + textwrap.dedent(source))
    with grpc_server() as (port, _):
        assert attempts.finish(env={"PORT": str(port)}) == "[]\n"


def test_a_grpc_plugin_fetches_a_new_token_after_a_crash(attempts, cache):
    source = """
    import functools, grpc, redis
    token = functools.cache(lambda: str(redis.Redis("127.0.0.1", PORT).incr("tokens")))
    login = grpc.metadata_call_credentials(lambda _, give: give([("token", token())], None))
    trust = grpc.local_channel_credentials(grpc.LocalConnectionType.UDS)
    channel = grpc.secure_channel(os.environ["ADDRESS"], grpc.composite_channel_credentials(trust, login))
    for n in range(2):
        print(channel.unary_unary("/test/whose")(b"").decode()), stop(n)
    """
    whose = grpc.unary_unary_rpc_method_handler(lambda _, call: dict(call.invocation_metadata())["token"].encode())
    server = grpc.server(ThreadPoolExecutor(1), [grpc.method_handlers_generic_handler("test", {"whose": whose})])
    with tempfile.TemporaryDirectory() as folder:
        env = {"PORT": str(cache.port), "ADDRESS": f"unix:{folder}/s"}
        server.add_secure_port(env["ADDRESS"], grpc.local_server_credentials(grpc.LocalConnectionType.UDS))
        server.start()
        try:
            attempts.write(HEAD + textwrap.dedent(source))
            assert attempts.run(env=env | {"CRASH": "0"}).code == -9
            assert attempts.finish(env=env) == "1\n2\n"
        finally:
            server.stop(0).wait()


@pytest.mark.parametrize(
    ("mode", "ending", "code"),
    [
        ("fcntl.LOCK_EX", "pass", 75),
        ("fcntl.LOCK_EX", "lock.close()", 0),
        ("fcntl.LOCK_EX | fcntl.LOCK_NB", "pass", 75),
    ],
    ids=["it waits its turn", "it has let go", "it polls"],
)
def test_what_was_read_from_a_server_under_a_lost_file_lock_is_not_trusted(attempts, cache, mode, ending, code):
    source = f"""
    import fcntl, redis
    fcntl.flock(lock := open("lock", "a"), {mode})
    n = int((client := redis.Redis("127.0.0.1", PORT)).get("n"))
    {ending}
    stop()
    client.set("n", n + 1)
    """
    attempts.write(HEAD + textwrap.dedent(source))
    cache.set("n", 0)
    env = {"PORT": str(cache.port)}
    assert attempts.run(env=env | {"CRASH": ""}).code == -9
    assert attempts.run(env=env).code == code
    if code:
        assert cache.get("n") == b"0" and attempts.settle("--not-done", env=env).code == 0
    assert cache.get("n") == b"1"
