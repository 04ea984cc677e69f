"""A request is compared with the record by the names of the secrets in it, so those may be rotated before a resume."""

from __future__ import annotations

from contextlib import suppress

from lookahead.core.identity import digest
from lookahead.record import facts, private
from lookahead.record.inheritance import context_for
from lookahead.transport import cookies
from lookahead.transport.digests import account_of, may_be_data, other_credentials, with_data_kept

TYPE_CHECKING = False
if TYPE_CHECKING:
    from lookahead.core.messages import Request
    from lookahead.record.trail import Step
    from lookahead.script.files.tracker import Files
    from lookahead.script.replay.steps import Steps

_decided: list[int] = []


def is_by_name(steps: Steps, is_tool: bool = False) -> bool:
    """Call it for a step that holds a secret. Earlier releases compared the values, so their runs go on doing that."""
    with steps.journal.lock:
        if not _decided:
            saved = steps.facts.all(facts.SECRETS_BY_NAME)
            _decided.append(saved[0] if saved else 0 if steps.is_resuming else 2)
            if not saved:
                steps.facts.note(facts.SECRETS_BY_NAME, _decided[0])
    return _decided[0] > is_tool


def named(data: bytes) -> bytes:
    """Also where a value is escaped for a URL or a form."""
    for value, name in private.known():
        for form in dict.fromkeys((value, *private.escaped(value))):
            if form in data:
                private.use(value)
            data = data.replace(form, b"\0%s\0" % name.encode(errors="replace"))
    return data


def comparable(steps: Steps, request: Request) -> Request:
    url, body = named(plain := request.url.encode(errors="surrogatepass")), named(request.body)
    if (url != plain or body != request.body) and is_by_name(steps):
        request = request._replace(url=url.decode(errors="surrogatepass"), body=body)
    elif url != plain:
        return request
    # Runs that began in an earlier format left every `key` and `token` out of their records.
    if "?" in request.url and not steps.lacks.data_in_urls and (kept := with_data_kept(request.url)) != request.url:
        return request._replace(url=kept)
    return request


def context_of(request: Request) -> str:
    """Return a digest of whom a request is for, which stays the same if a secret variable is rotated."""
    account = " ".join(map(_claims_or_word, account_of(request).split(" ")))
    values = [account.partition("/")[0] if account.startswith("AWS4-") else account]  # A date follows the key's id.
    values += (cookies.telling(value) for name, value in request.headers if name.lower() == "cookie")
    values += (value for _, value in may_be_data(request))
    values += (_claims_or_word(word) for value in other_credentials(request) for word in value.split(" "))
    return context_for(" ".join(values))


def _claims_or_word(word: str) -> str:
    """A JSON web token says whom it is for. Its times change with each signing, as does its id if it has a subject."""
    if word.startswith("eyJ") and word.count(".") == 2 and not private.is_in(word.encode(errors="replace")):
        import base64
        import json

        with suppress(ValueError, TypeError):
            claims = {**json.loads(base64.urlsafe_b64decode(word.split(".")[1] + "=="))}
            passing = {"iat", "nbf", "exp", *["jti"] * ("sub" in claims)}
            if claims.keys() & {"sub", "iss"}:
                return ascii((word.partition(".")[0], sorted(one for one in claims.items() if one[0] not in passing)))
    return word


def check_keys(steps: Steps, files: Files, request: Request, step: Step, is_replayed: bool) -> None:
    """Compare each value that may be a credential or data. Its source may tell which. Otherwise the operator must."""
    if not (found := may_be_data(request)):
        return
    kind, now = facts.URL_KEYS.of(step.number), [digest(value.encode(errors="surrogatepass")) for _, value in found]
    if not is_replayed:
        named(" ".join(value for _, value in found).encode(errors="replace"))  # `Secrets` judges those that it finds.
        return steps.facts.note(kind, now)
    for (name, value), new, old in zip(found, now, steps.facts.first(kind) or (), strict=False):
        if (
            new != old
            and not _is_credential(steps, files, value)
            and (key := f"key.{name.lower()}") not in steps.settled
        ):
            reason = (
                f"{step.shown} now has another `{name}` than it had in the run. If that is a credential which has "
                "been replaced, settle this as not done. If it is data, restore the script and its inputs, and resume."
            )
            steps.park(reason, step.line, key)


def _is_credential(steps: Steps, files: Files, value: str) -> bool:
    from urllib.parse import unquote

    from lookahead.script.files import credentials, raw

    word = unquote(value).rpartition(" ")[2].encode(errors="replace")
    if private.is_in(word) or private.is_in(value.encode(errors="replace")) or private.has_form_of_key(word):
        return True
    for path in filter(credentials.is_credential, dict(files.handles.read_again) if word else ()):
        with suppress(OSError), steps.quiet:
            if len(word) >= private.SHORTEST and word in b"".join(raw.read_file(path)):
                return True
    return False
