"""Looking advisories up."""

import logging
from collections.abc import Iterator

from agent_tools import ask, search
from pydantic import ValidationError

from depscan.models import Advisory, Pin

log = logging.getLogger(__name__)
SHAPE = '{"applies": <pick true=6 false=4>, "severity": <pick 1=4 2=4 3=3 4=1 null=1>, "summary": "<words 12>"}'


def advisories(service: str, pin: Pin) -> Iterator[Advisory]:
    for hit in search(f"{pin} advisory", k=3):
        reply = ask(f"Does this affect {pin} as {service} uses it?\n{hit['snippet']}", SHAPE)
        try:
            advisory = Advisory.model_validate_json(reply)
        except ValidationError:
            log.warning("could not parse the verdict on %s", hit["url"])
            continue
        if advisory.applies:
            yield advisory
