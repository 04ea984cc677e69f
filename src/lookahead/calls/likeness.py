"""Tells a lookup's answer from a full server's "busy" page with the status of a success. It has no clock and no I/O.

No such page has to say what it is. But it does not depend on the request, it takes no work, and it is never what the
server gives a call that has it to itself. So an answer that came in a crowd of guesses is compared with the answers
that came alone, and with its neighbours. A doubt costs one more request, which is sent alone and settles it for all
answers of that form. journal/busy-pages.md has the other rules that were tried.
"""

from __future__ import annotations

import contextlib
import re
from collections import deque
from collections.abc import Iterator, Sequence
from enum import Enum
from itertools import islice
from typing import NamedTuple
from urllib.parse import unquote_to_bytes

from lookahead.core.messages import Part, Request
from lookahead.dialects.events import parsed
from lookahead.dialects.reader import decoder
from lookahead.transport.framing import header

_MOST_BYTES, _MOST_WORDS, _MOST_FIELDS = 32 << 10, 64, 32
_NEIGHBOURS, _MOST_SURE, _MOST_FORMS = 64, 8, 256
_MOST_TOOLS = 512
_SEASONED = 16  # So many answers of many forms show what is usual.
_QUICKER, _LEAST_SECONDS, _SMALLER = 3.0, 0.02, 4.0
_AS_LARGE, _FEW_VALUES = 1.1, 2
_SHORT_WORDS = 48  # An answer with more distinct words is about load, if it speaks of it.
_WORD = re.compile(rb"[0-9a-z\x80-\xff]+")
_NUMBER = re.compile(rb"[a-z]*[0-9]|[a-f]{8,}$")
_OF_LOAD = re.compile(
    rb"\bbusy|overload|too.many|rate.?limit|throttl|slow.down|(?:try|come).(?:again|back|later)|retry.(?:later|after|in)"
    rb"|please.(?:wait|retry)|temporar\w+.unavailable|service.unavailable|(?:at|over).capacity|unusual.traffic|captcha"
)


class Answer(NamedTuple):
    """What is compared of one answer."""

    asked: int  # A hash of its request.
    section: str  # Of its server: the first step of its path, unless that alone names what is asked for.
    text: int  # A hash of its body.
    form: int  # A hash of all that it says, but for numbers and the words of its request.
    outline: frozenset[str]  # Its status and type, and the fields of its JSON that hold anything.
    words: frozenset[bytes]  # The first of those that make up its form.
    size: int
    seconds: float
    crowd: int  # Guesses in flight at its server when it was sent.
    speaks_of_load: bool


def answer_of(request: Request, parts: Sequence[Part], seconds: float, crowd: int) -> Answer:
    head, body = parts[0].head, b"".join(part.data for part in parts)
    assert head
    size = len(body)
    if decode := decoder(header(head.headers, "content-encoding").lower()):
        with contextlib.suppress(Exception):  # Each decoder has errors of its own.
            body = decode(body[:_MOST_BYTES])
    text = body[:_MOST_BYTES].lower()
    asked = unquote_to_bytes(request.url.split("/", 3)[-1].encode() + b" " + request.body[:_MOST_BYTES]).lower()
    echoed = {word for word in _WORD.findall(asked) if not _NUMBER.match(word)}
    said = dict.fromkeys(_WORD.findall(text))
    words = dict.fromkeys(b"#" if _NUMBER.match(word) else word for word in said if word not in echoed)
    kind = header(head.headers, "content-type").partition(";")[0].strip().lower()
    fields = _fields(parsed(body)) if len(body) < _MOST_BYTES else ()
    outline = frozenset([str(head.status), kind, *islice(fields, _MOST_FIELDS)])
    of_load = len(words) <= _SHORT_WORDS and any(found not in asked for found in _OF_LOAD.findall(text))
    form, first_words = hash((outline, frozenset(words))), frozenset(islice(words, _MOST_WORDS))
    names = hash((request.url, request.body)), _section_of(request), hash(text), form
    return Answer(*names, outline, first_words, size, seconds, crowd, of_load)


def _section_of(request: Request) -> str:
    path, has_query, _ = request.url.split("/", 3)[-1].partition("?")
    first, has_more, _ = path.partition("/")
    return first if (has_more or has_query or request.body) and not any(map(str.isdigit, first)) else ""


def _fields(document: object, path: str = "$", depth: int = 2) -> Iterator[str]:
    if document is None or document in ([], {}, ""):
        return
    yield path
    if isinstance(document, list):
        yield from _fields(document[0], f"{path}[]", depth)
    elif isinstance(document, dict) and depth:
        for name, value in document.items():
            yield from _fields(value, f"{path}.{name}", depth - 1)


def _are_alike(one: Answer, other: Answer) -> bool:
    """Tell whether two answers have one form, or are as large and differ only in that one has more words."""
    is_as_large = max(one.size, other.size) <= _AS_LARGE * min(one.size, other.size)
    is_nested = one.words < other.words or other.words < one.words
    return one.form == other.form or (is_as_large and is_nested and one.outline == other.outline)


class Trust(Enum):
    SURE = "it is like the answers that came alone, and nothing to come would change that"
    LIKELY = "nothing speaks against it so far"
    UNKNOWN = "there is too little to compare it with yet"
    DOUBTED = "it is unlike the others"
    REFUTED = "a request that got such an answer in a crowd has got another alone"


class Answers:
    """The `Likeness` of each of the hosts and tools that one process's runs have lately used."""

    def __init__(self) -> None:
        self._known: dict[tuple[str, str], Likeness] = {}

    def of(self, host: str, tool: str) -> Likeness:
        self._known[host, tool] = likeness = self._known.pop((host, tool), None) or Likeness()
        if len(self._known) > _MOST_TOOLS:
            del self._known[next(iter(self._known))]
        return likeness


class Likeness:
    """The answers that one server has lately given to one tool."""

    def __init__(self) -> None:
        self._recent: deque[Answer] = deque(maxlen=_NEIGHBOURS)
        self._sure: deque[Answer] = deque(maxlen=_MOST_SURE)
        self._outlines: deque[frozenset[str]] = deque(maxlen=_MOST_FIELDS)  # Of those, and of earlier ones.
        self._is_true: dict[int, bool] = {}  # By form, once that is known.
        self._has_false_alarm = False  # A true answer has spoken of load, as a calendar's do.
        self._true_twins = 0  # Forms that several requests get and that are true, as with a few labels.

    # Events.

    def arrived(self, answer: Answer) -> None:
        self._recent.append(answer)

    def confirm(self, answer: Answer) -> None:
        """Take this answer for a true one, since no guess can have had its place at the server."""
        if answer.speaks_of_load and self.is_refuted(answer):  # The server is busy with others.
            return
        if answer.form not in self._is_true:
            self._has_false_alarm |= answer.speaks_of_load
            self._true_twins += bool(self._twins(answer))
        if len(self._sure) < _MOST_SURE or not (models := self.models_for(answer)) or self._is_odd(answer, models):
            self._sure.append(answer)
        if answer.outline not in self._outlines:
            self._outlines.append(answer.outline)
        self._remember(answer.form, True)

    def refute(self, doubted: Answer) -> bool:
        """Note that its request has got another answer alone. Returns whether that shows a busy page.

        An answer that is just unlike all others may as well come from a server that never says the same twice.
        """
        if is_shown := doubted.speaks_of_load or bool(self._twins(doubted)) or self.is_refuted(doubted):
            self._remember(doubted.form, False)
        return is_shown

    def _remember(self, form: int, is_true: bool) -> None:
        self._is_true.pop(form, None)
        self._is_true[form] = is_true
        if len(self._is_true) > _MOST_FORMS:
            del self._is_true[next(iter(self._is_true))]

    # Judgements.

    def models_for(self, answer: Answer) -> list[Answer]:
        """Return the answers that came alone from its section. One tool may ask for things of many kinds."""
        return [it for it in self._sure if it.section == answer.section]

    def is_refuted(self, answer: Answer) -> bool:
        return self._is_true.get(answer.form) is False

    def tells_of_load(self, answer: Answer) -> bool:
        """Tell whether it is suspect even if it came alone, as under a limit by the minute that guesses used up."""
        if answer.form in self._is_true:
            return self.is_refuted(answer)
        return self._speaks_of_load(answer) or (self.is_quick(answer) and bool(self._twins(answer)))

    def has_copy(self, answer: Answer) -> bool:
        """Tell whether another request has got the very same."""
        return any(it.text == answer.text for it in self._twins(answer))

    def is_quick(self, answer: Answer, models: Sequence[Answer] = ()) -> bool:
        """Tell whether it came much sooner than each of these, or else of the answers that came alone."""
        least = min((it.seconds for it in models or self.models_for(answer)), default=0.0)
        return _QUICKER * answer.seconds + _LEAST_SECONDS < least

    def _speaks_of_load(self, answer: Answer) -> bool:
        return answer.speaks_of_load and not self._has_false_alarm

    def judge(self, answer: Answer) -> Trust:
        """Judge an answer that came in a crowd."""
        if answer.form in self._is_true:
            return Trust.SURE if self._is_true[answer.form] else Trust.REFUTED
        if self._speaks_of_load(answer):
            return Trust.DOUBTED
        others = [it for it in self._recent if not (_are_alike(it, answer) or self._is_set_aside(it))]
        if not (self._sure or others):
            return Trust.UNKNOWN
        # With no answer that came alone, the one that took the most work stands in.
        peers = [it for it in others if it.section == answer.section]
        models = self.models_for(answer) or [max([*peers, answer], key=lambda it: it.seconds)]
        if any(_are_alike(it, answer) for it in self._sure) and not self._is_odd(answer, models):
            return Trust.LIKELY
        if self._is_odd(answer, models) or self._lacks_words(answer, models, peers) or self._is_repeated(answer):
            return Trust.DOUBTED
        if len(others) < 2:  # One other answer does not show whether they all differ.
            return Trust.UNKNOWN
        return Trust.SURE if len({it.form for it in others}) >= _SEASONED else Trust.LIKELY

    def _is_set_aside(self, answer: Answer) -> bool:
        return not self._is_true.get(answer.form, not self._speaks_of_load(answer))

    def _is_odd(self, answer: Answer, models: Sequence[Answer]) -> bool:
        """Tell whether it has less in it than each of these, or came much sooner."""
        if not any(outline <= answer.outline for outline in [*self._outlines, *(it.outline for it in models)]):
            return True
        return self.is_quick(answer, models) or _SMALLER * answer.size < min(it.size for it in models)

    def _lacks_words(self, answer: Answer, models: Sequence[Answer], others: Sequence[Answer]) -> bool:
        """Tell whether the others follow one pattern, and it does not."""
        usual = [*models, *(it for it in others if it not in models)]
        if len(usual) < 2:
            return False
        pattern = frozenset.intersection(*(it.words for it in usual))
        is_pattern = 0 < min(len(it.words) for it in usual) <= 2 * len(pattern)
        return is_pattern and 2 * len(pattern - answer.words) >= len(pattern)

    def _is_repeated(self, answer: Answer) -> bool:
        """Tell whether other requests have got the same. Where that is usual, most in so large a crowd must have."""
        if not (twins := self._twins(answer)) or self._true_twins < _FEW_VALUES:
            return bool(twins)
        least = min(it.crowd for it in [answer, *twins])
        crowded = [it.form == answer.form for it in self._recent if it.crowd >= least]
        return 2 * sum(crowded) > len(crowded)

    def _twins(self, answer: Answer) -> list[Answer]:
        return [it for it in self._recent if it.form == answer.form and it.asked != answer.asked]
