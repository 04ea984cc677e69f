"""Why a call failed, going by the codes in its error. The rest of an error may quote the prompt or the answer."""

from __future__ import annotations

import re
from collections.abc import Iterable, Iterator
from enum import Enum

from lookahead.dialects.dialect import objects, words


class Cause(Enum):
    UNKNOWN = "the codes do not say"
    LASTING = "no wait cures it: the account is empty, a day's limit is spent, or the request is larger than the limit"
    RATE = "a limit on requests or tokens in some time"
    BUSY = "the server has too much to do at this moment"
    INVALID = "the request, or what the model made of it, is at fault"


_CODE_FIELDS = words("__type code error_code error_type quotaId reason status type")
_ERROR_FIELDS = words("choices details error errors innererror interaction response violations")
# Codes are compared in lower case, and without their underscores. The first that matches counts.
_CAUSES = {
    Cause.LASTING: re.compile("insufficient(quota|balance|credit)|billing|creditbalance|(spend|usage)limit|perday"),
    Cause.RATE: re.compile("ratelimit|throttl|resourceexhausted|quotaexceeded|toomanyrequests|^429$"),
    Cause.BUSY: re.compile("overload|unavailable|busy|capacity|slowdown|modelnotready|^(503|529)$"),
    Cause.INVALID: re.compile("invalid|validation|badrequest|contextlength|contentfilter|^400$"),
}
_CLAUSE_END = re.compile("[:,.'\"]")  # Ollama has no codes. Its error is a text whose first words are its own.
_TOO_LARGE = "Request too large"  # OpenAI gives this the code of any other limit, and starts its own message so.


def cause_of(error: object, codes: Iterable[str] = ()) -> Cause:
    """Judge an error's body or event, together with any `codes` from its headers."""
    errors = list(_errors_in(error))
    if any(str(each.get("message")).startswith(_TOO_LARGE) for each in errors):
        return Cause.LASTING
    found = [*codes, *(str(each[name]) for each in errors for name in _CODE_FIELDS & each.keys())]
    found += [_CLAUSE_END.split(text)[0] for each in errors if isinstance(text := each.get("error"), str)]
    names = [code.lower().replace("_", "").replace(" ", "") for code in found]
    return next((cause for cause, pattern in _CAUSES.items() if any(map(pattern.search, names))), Cause.UNKNOWN)


def _errors_in(document: object) -> Iterator[dict[str, object]]:
    """Yield the document and the objects in it in which providers describe an error."""
    todo = [document]
    for item in todo:
        for each in objects(item if isinstance(item, list) else [item]):
            yield each
            todo += [each[name] for name in _ERROR_FIELDS & each.keys()]
