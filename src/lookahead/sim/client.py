"""Reading a simulator's log, and telling it what to do next."""

from __future__ import annotations

import json
import time
from collections.abc import Callable, Iterable, Sequence
from functools import cached_property
from typing import Any
from urllib.error import HTTPError
from urllib.parse import urlencode, urlsplit
from urllib.request import ProxyHandler, Request, build_opener

from lookahead.core.errors import UsageError
from lookahead.sim.state import Entry


def most_at_once(entries: Iterable[Entry]) -> int:
    """The largest number of these calls that a server worked on at one moment."""
    served = [entry for entry in entries if entry["status"] != "refused"]
    changes = [(entry["start"], 1) for entry in served] + [(entry["end"], -1) for entry in served if "end" in entry]
    running = most = 0
    for _, change in sorted(changes):
        running += change
        most = max(most, running)
    return most


class SimClient:
    def __init__(self, url: str) -> None:
        self.url = url.rstrip("/")
        self._opener = build_opener(ProxyHandler({}))

    def env(self, run: str) -> dict[str, str]:
        """The variables that point the workloads' tools and the official SDKs at this simulator, as `run`."""
        urls = {"AGENT_URL": self.url, "OPENAI_BASE_URL": f"{self.url}/v1", "ANTHROPIC_BASE_URL": self.url}
        return urls | dict.fromkeys(("AGENT_RUN", "OPENAI_API_KEY", "ANTHROPIC_API_KEY"), run)

    def hook_url(self, run: str) -> str:
        """Return the URL of a webhook that is logged as a `notify` of this run. It has its own port, and no key."""
        return f"http://{urlsplit(self.url).hostname}:{self._hook_port}/hooks/{run.encode().hex()}"

    @cached_property
    def _hook_port(self) -> int:
        return int(self.stats()["hook_port"])

    def log(self, run: str | None = None, *, forget: bool = False) -> list[Entry]:
        """The calls of one run or of all, in order of arrival. `forget` also frees the memory that they hold.

        Each has `run`, `tool`, `args`, `start`, `end`, `seconds`, `status`, `result`, `usage`, `billed`, `peer`, `id`,
        `hung_up`, `idempotency_key` and `stamp`, as far as they apply.
        """
        query = "" if run is None else "?" + urlencode({"run": run})
        return list(self._ask("DELETE" if forget else "GET", f"/log{query}"))

    def stats(self) -> dict[str, Any]:
        """Give `in_flight`, `peak`, `refused`, `cancelled`, `calls`, `billed` and `too_soon` (before `Retry-After`)."""
        return dict(self._ask("GET", "/stats"))

    def clock_ahead(self) -> float:
        """By how many seconds the simulator's clock is ahead of this machine's."""
        trips = [(time.time(), self.stats()["time"], time.time()) for _ in range(5)]
        sent, theirs, received = min(trips, key=lambda trip: trip[2] - trip[0])
        return float(theirs - (sent + received) / 2)

    def script(self, steps: Sequence[object], match: str = "", tool: str | None = None, run: str | None = None) -> None:
        """Have the next calls whose arguments contain `match` take these steps, one each.

        A step is a status, a fault, or a mix such as {"status": 429, "headers": {...}, "seconds": 3, "fault": "hold"}.
        The faults "drop", "drop-after" and "cut" close the connection before the work, after it, or in the middle of
        the body, and "cut-stream" halfway through a stream. "hold" waits for `release`, and "stall" does so after a
        stream's first batch.
        """
        self._ask("POST", "/script", {"steps": steps, "match": match, "tool": tool, "run": run})

    def limit(self, **limits: Any) -> dict[str, Any]:
        """Change any of `settings.LIMITS` from now on. Returns how they all stood before."""
        return dict(self._ask("POST", "/limits", limits))

    def bill(self, run: str | None = None) -> int:
        """The tokens that one run, or all, have been charged for."""
        return sum(entry.get("billed", 0) for entry in self.log(run))

    def release(self) -> None:
        """Let every held call go on."""
        self._ask("POST", "/release")

    def wait_for(
        self,
        condition: Callable[[list[Entry]], object],
        run: str | None = None,
        timeout: float = 60,
        pause: float = 0.02,
    ) -> list[Entry]:
        deadline = time.monotonic() + timeout
        while not condition(log := self.log(run)):
            if time.monotonic() > deadline:
                raise TimeoutError(f"the simulator's log did not get there in {timeout} s; it ends with {log[-3:]}")
            time.sleep(pause)
        return log

    def _ask(self, method: str, path: str, body: object = None) -> Any:
        request = Request(self.url + path, None if body is None else json.dumps(body).encode(), method=method)
        try:
            with self._opener.open(request, timeout=120) as response:
                return json.load(response)
        except HTTPError as error:
            with error:
                raise UsageError(f"the simulator at {self.url} refused {path}: {error.read().decode()}") from None
        except OSError as error:
            raise UsageError(f"no simulator answers at {self.url} ({error}): start `lookahead sim`") from None
