"""What the body of a model request holds, in any provider's form."""

from __future__ import annotations

import re

from lookahead.dialects.dialect import objects, words

TYPE_CHECKING = False
if TYPE_CHECKING:
    from lookahead.dialects.dialect import Json

_FILE_FIELD = re.compile(r"(ur[il]|image|file_?data)s?$", re.I)
_ADDRESS = re.compile(r"[a-z][a-z0-9+.-]*://", re.I)
# The fields that name something which the provider holds, and the route under which it does.
_HELD = {
    "file_id": "files",
    "file_ids": "files",
    "fileId": "files",
    "previous_response_id": "responses",
    "previous_interaction_id": "interactions",
    "cachedContent": "",
    "cached_content": "",
}
STATE_WORDS = *(f'"{name}"'.encode() for name in _HELD), b'"item_reference"'
"""A body with none of these names no such thing."""
LONGEST_SEARCHED = 256 << 10
"""In a longer body, a walk through the parsed fields is quicker than a search for each of those."""
_API_ROOT = re.compile(r".*/v\d\w*(?=/)|[^/]*//[^/]*")
# The model reads these as text, so a URL in them is not fetched.
_TEXT_FIELDS = words("annotations args citations function_call json metadata response tool_calls toolUse tools")
_TEXT_BLOCKS = words("tool_use server_tool_use web_search_tool_result")


def is_conversation(fields: Json) -> bool:
    """Whether it has turns with roles. Other fields, such as `model` and `input`, are common in any API."""
    turns = (turn for name in ("messages", "contents", "input") for turn in objects(fields.get(name)))
    return any(turn.get("role") in ("system", "developer", "user") for turn in turns)


def state_in(fields: Json, url: str) -> tuple[str, ...]:
    """The URLs of the files, earlier responses and other things that a request to `url` names and does not hold."""
    root = match[0] if (match := _API_ROOT.match(url.partition("?")[0])) else url
    found: dict[str, None] = {}
    todo: list[tuple[str, object]] = [("", fields)]
    for name, value in todo:
        if isinstance(value, list):
            todo += [(name, item) for item in value]
        elif isinstance(value, dict) and value.get("type") == "item_reference":
            found[f"{root}/responses"] = None
        elif isinstance(value, dict) and str(value.get("type")) not in _TEXT_BLOCKS:
            todo += [pair for pair in value.items() if pair[0] not in _TEXT_FIELDS]
        elif isinstance(value, str) and _FILE_FIELD.search(name) and _ADDRESS.match(value):
            found[value] = None
        elif isinstance(value, str) and value and name in _HELD:
            found["/".join(filter(None, (root, _HELD[name], value)))] = None
    return tuple(found)
