"""A real script whose side effect is refused after its guesses have been taken."""

from lookahead.core.errors import PARKED

SOURCE = """
@tool(prefetch=True)
def search(query):
    return http.post("/tools/search", json={"query": query, "k": 1}).status_code

for number in range(4):
    search(f"query {number}")
    if number == 0:
        print(notify("pay"))
"""


def test_it_parks_and_is_sent_again_once_settled(place):
    place.steps("hold", match="query 0")
    place.steps({"status": 429}, match="pay")
    place.start(SOURCE)
    place.await_call("query 3")
    place.scripts.sim.release()
    assert place.finish(PARKED) == "" and "early calls may have used up its limit" in place.stderr
    settled = place.cli("settle", "--not-done", "--wait")
    assert (settled.code, settled.stdout, len(place.calls("notify"))) == (0, "200\n", 2), settled.stderr
