"""A guess never goes out under an id that the script will use, nor twice under one."""

import pytest


@pytest.mark.parametrize("header", ["Idempotency-Key", "X-Request-Id", "PayPal-Request-Id"])
def test_the_server_sees_just_the_ids_that_the_script_sent(world, header):
    printed = world.run(f"""
        import itertools
        numbers = itertools.count()

        def send(path):
            print(key := str(next(numbers)))
            return http(path, "same", {{{header!r}: key}})

        vote = tool(prefetch=True, quota="model")(send)
        if ask("first") == "never":
            vote("/wrong")
        votes = [vote("/vote") for _ in range(3)]
        send("/act")
    """)
    assert [one.headers[header] for one in world.log if one.headers[header]] == printed.split()


@pytest.mark.parametrize("call", ["'/act', {'idempotency_key': 1}", "'/act?ClientToken=1'"])
def test_no_guess_has_an_idempotency_key_outside_its_headers(world, call):
    world.same(f"if ask('first') == 'never':\n    look({call})")


def test_a_wrong_guess_does_not_spend_a_fresh_id_in_its_body(world):
    world.awaits = lambda: world.sent("/quote")
    world.run("""
        import uuid
        if ask("first") != "<first>":
            look("/quote", uuid.uuid4().hex)
        else:
            http("/act", uuid.uuid4().hex)
    """)
    assert world.sent("/act")[0].body not in [one.body for one in world.sent("/quote")]


def test_no_guess_has_a_made_up_call_id(world):
    printed = world.run("""
        import lookahead

        @tool(prefetch=True, quota="model")
        def vote():
            print(key := lookahead.call_id())
            return http("/vote", key)

        ask("first"), vote(), vote()
    """)
    assert [one.body for one in world.sent("/vote")] == printed.split()


@pytest.mark.parametrize("header", ["traceparent", "sentry-trace"])
def test_an_answer_that_echoes_a_tracing_id_has_the_scripts(world, header):
    world.answer = lambda request: request.headers[header]
    world.awaits = lambda: world.sent("/page")
    printed = world.run(f"""
        @tool(prefetch=True)
        def page(number):
            own = f"00-{{os.urandom(16).hex()}}-{{os.urandom(8).hex()}}-01"
            return http("/page", number, {{{header!r}: own}}) == own

        ask("first")
        print(page(1), page(2), page(3))
    """)
    assert printed == "True True True\n"


def test_a_traced_request_whose_id_is_not_echoed_is_sent_once_and_early(world):
    world.awaits = lambda: world.sent("/page")
    traced = "tool(prefetch=True, quota='model')(http)('/page', 1, {'traceparent': os.urandom(16).hex()})"
    world.run(f"ask('first')\n{traced}")
    assert len(world.sent("/page")) == 1


def test_a_stream_echoes_the_scripts_tracing_id(world):
    world.awaits = lambda: world.sent("/events")
    world.same("""
        ask("first")
        own = os.urandom(16).hex()
        request = urllib.request.Request(URL + "/events", headers={"traceparent": own})
        events = tool(prefetch=True)(urllib.request.urlopen)(request)
        events.readline(), http("/act")
        print(events.read().decode() == own)
    """)
