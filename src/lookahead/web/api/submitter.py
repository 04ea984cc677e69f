"""The process that carries out one request that ships code. It works in the uploaded folder, as `submit` would.

It reads a pickled `Upload` from the gateway on standard input, and prints the status and the answer in JSON.
"""

from __future__ import annotations

import json
import os
import pickle
import shutil
import sys
from collections.abc import Callable, Sequence
from typing import Any, NamedTuple

import msgspec

from lookahead.client.client import Client
from lookahead.client.describe import describe, describe_batch
from lookahead.client.folder import Shipment
from lookahead.core.api import Conflict
from lookahead.core.config import Config
from lookahead.core.errors import UsageError
from lookahead.core.login import Login
from lookahead.core.settings import MODULE
from lookahead.web.api import shapes, uploads
from lookahead.web.api.errors import status_of

_FOLDER, _ROWS = "folder", "rows"


class Upload(NamedTuple):
    """A request as it came. The last three fields are the parts of a form."""

    shape: type[shapes.Code]
    subject: str  # The run or batch that its path names, if any.
    request: bytes  # JSON.
    files: dict[str, bytes]
    archive: bytes = b""
    each: tuple[str, bytes] | None = None  # The name and content of a file of rows.


def _options(asked: shapes.Submission) -> dict[str, Any]:
    """The arguments that `Client.submit` and `Client.submit_batch` share."""
    names = set(shapes.Submission.__struct_fields__) - set(shapes.Code.__struct_fields__)
    callback = asked.callback and (asked.callback.url, asked.callback.secret)
    return {name: getattr(asked, name) for name in names} | {"stdin": asked.stdin.encode(), "callback": callback}


def _submit_run(client: Client, asked: shapes.NewRun, upload: Upload) -> object:
    shipment = client.pack(_script(asked, upload), asked.args, asked.project)
    return describe(client.show(client.submit(shipment, run_id=asked.id, **_options(asked))))


def _submit_batch(client: Client, asked: shapes.NewBatch, upload: Upload) -> object:
    script = _script(asked, upload)
    each: str | list[Any] = asked.rows
    if upload.each:
        if asked.rows:
            raise UsageError("give the rows once: as `rows`, or as the form's `each` file")
        each = f"../{_ROWS}{os.path.splitext(upload.each[0].replace(chr(0), ''))[1][:10]}"
        with open(each, "wb") as file:
            file.write(upload.each[1])
    name = client.submit_batch(
        script,
        project=asked.project,
        each=each,
        name=asked.name,
        format=asked.format,
        max_live=asked.max_live,
        max_failures=asked.max_failures,
        **_options(asked),
    )
    return describe_batch(client.batch(name))


def _retry_run(client: Client, asked: shapes.Retry, upload: Upload) -> object:
    code = _edited_code(client, asked, upload, client.show(upload.subject).args)
    return describe(client.show(client.retry(upload.subject, code, env=asked.env, repeat_effects=asked.repeat_effects)))


def _retry_batch(client: Client, asked: shapes.BatchRetry, upload: Upload) -> object:
    code = _edited_code(client, asked, upload, client.batch_args(upload.subject))
    batch = client.batch(upload.subject)
    if (asked.repeat_effects or asked.turn is not None) and batch.turn != (asked.turn or 0):
        raise Conflict(
            f"batch {upload.subject} has been resumed or retried, perhaps by this request: look, and send its `turn`"
        )
    return describe_batch(client.retry_batch(batch, code, env=asked.env, repeat_effects=asked.repeat_effects))


def _edited_code(client: Client, asked: shapes.Code, upload: Upload, args: Sequence[str]) -> Shipment | None:
    has_code = asked.script or asked.files or asked.archive or upload.files or upload.archive
    return client.pack(_script(asked, upload), args, asked.project) if has_code else None


_ACTIONS: dict[type[shapes.Code], Callable[[Client, Any, Upload], object]] = {
    shapes.NewRun: _submit_run,
    shapes.NewBatch: _submit_batch,
    shapes.Retry: _retry_run,
    shapes.BatchRetry: _retry_batch,
}


def _script(asked: shapes.Code, upload: Upload) -> str:
    """Write the folder, go into it, and return the script's path there. A single file needs no `script`."""
    files = {path: text.encode() for path, text in asked.files.items()} | upload.files
    archive = upload.archive or asked.archive
    if not (files or archive):
        raise UsageError("the request has no code: send `files` or an `archive`, or in a form a `file`")
    if not asked.script and (archive or len(files) > 1):
        raise UsageError("say which file to run, as `script`")
    os.mkdir(".git")  # The search for the script's project, and for rules on what to ship, ends here.
    uploads.write(os.path.realpath(_FOLDER), archive, files)
    os.chdir(_FOLDER)
    script = asked.script or next(iter(files))
    return MODULE if script == MODULE else os.fsdecode(uploads.inside(script))


def _answer(config: Config | Login, upload: Upload) -> tuple[int, object]:
    top = os.getcwd()
    try:
        try:
            asked = msgspec.json.decode(upload.request, type=upload.shape)
        except (msgspec.DecodeError, UnicodeError, RecursionError) as error:
            was_cut = "truncated" in str(error) and (upload.files or upload.archive or upload.each)
            hint = ". curl's -F ends a value at a `;`, so use --form-string" if was_cut else ""
            raise UsageError(f"the request's JSON does not fit: {error}{hint}") from None
        if upload.each and upload.shape is not shapes.NewBatch:
            raise UsageError("only a new batch takes `each`: post it to /v1/batches")
        return 200, _ACTIONS[upload.shape](Client(config), asked, upload)
    except UsageError as error:
        return status_of(error), str(error).replace(f"{top}/{_FOLDER}", ".").replace(f"../{_ROWS}", "each")


def main() -> None:
    config, upload = pickle.load(sys.stdin.buffer)
    # The gateway's own programs and settings must not be shipped, or decide what is.
    os.environ.update(PATH="", HOME=(top := os.getcwd()), XDG_CONFIG_HOME=top)
    try:
        answer = _answer(config, upload)
    finally:
        shutil.rmtree(top, ignore_errors=True)  # The gateway may have been killed meanwhile.
    print(json.dumps(answer))
