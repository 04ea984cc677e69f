"""What the whole cluster is doing during a load: its runs, its model slots and its store's work."""

from __future__ import annotations

import threading
import time
import urllib.request
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from http.client import HTTPException
from typing import Self

import psycopg
from prometheus_client.parser import text_string_to_metric_families

from lookahead.core import tls
from lookahead.core.config import Config

_PAUSE, _PATIENCE = 10.0, 8
_STORE = "SELECT sum(xact_commit)::float, (pg_current_wal_lsn() - '0/0')::float FROM pg_stat_database"

Reading = dict[str, float]


class Pulse:
    """Takes readings from entry to exit. A gateway or a store that does not answer is left out of that one."""

    def __init__(self, config: Config) -> None:
        self.readings: list[Reading] = []
        self._config, self._context = config, tls.client_context(config)
        self._stop = threading.Event()
        self._thread = threading.Thread(target=self._follow, daemon=True)

    def __enter__(self) -> Self:
        self._thread.start()
        return self

    def __exit__(self, *_: object) -> None:
        self._stop.set()
        self._thread.join()

    def _follow(self) -> None:
        self._read()
        while not self._stop.wait(_PAUSE):
            self._read()

    def _read(self) -> None:
        now = time.time()
        with ThreadPoolExecutor(64) as threads:
            answers = [it for it in threads.map(self._scrape, self._config.api_urls) if it is not None]
        reading: Reading = {"time": now, "gateways": len(answers)}
        for name in "running", "queued", "parked":
            reading[name] = max((answer[name] for answer in answers), default=0)
        for name in "needed", "guessing", "guesses_waiting":
            reading[name] = sum(answer[name] for answer in answers)
        with suppress(psycopg.Error), psycopg.connect(self._config.conninfo(), connect_timeout=_PATIENCE) as store:
            reading.update(zip(("commits", "log_bytes"), store.execute(_STORE).fetchone() or (), strict=True))
        self.readings.append(reading)

    def _scrape(self, url: str) -> Counter[str] | None:
        request = urllib.request.Request(f"{url}/metrics", headers={"Authorization": f"Bearer {self._config.secret}"})
        direct = urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=self._context)
        try:
            with urllib.request.build_opener(*direct).open(request, timeout=_PATIENCE) as response:
                lines = response.read().decode().splitlines()
        except (OSError, HTTPException):
            return None
        wanted = "\n".join(line for line in lines if line.startswith(("lookahead_runs{", "lookahead_quota_calls{")))
        samples = (sample for family in text_string_to_metric_families(wanted) for sample in family.samples)
        return Counter(
            {it.labels["state"]: int(it.value) for it in samples if it.labels.get("quota", "model") == "model"}
        )
