"""Reads the query and the body of a request, within their limits."""

from __future__ import annotations

import asyncio
from typing import Any

import msgspec
from aiohttp import BodyPartReader, web
from aiohttp.http_exceptions import HttpProcessingError

from lookahead.core.bundle import MAX_FILES
from lookahead.core.job import MIB
from lookahead.web.api import shapes
from lookahead.web.api.errors import Rejection
from lookahead.web.api.openapi import FORM
from lookahead.web.api.routes import JSON
from lookahead.web.api.submitter import Upload

MAX_UPLOAD, MAX_OTHER_BODY = 96 * MIB, 8 * MIB
_ARRIVAL_SECONDS = 300
_CURLS_DEFAULT = "application/x-www-form-urlencoded"  # `curl -d` says this of any body.
_SINGLE_PARTS = ("request", "archive", "each")


def query(request: web.Request, shape: type[shapes.Request]) -> shapes.Request:
    if len(request.query) > len(given := dict(request.query)):
        raise Rejection(400, "the query has a parameter twice")
    try:
        return msgspec.convert(given, shape, strict=False)
    except (msgspec.ValidationError, UnicodeError) as error:
        raise Rejection(400, f"the query does not fit: {error}") from None


def check_head(request: web.Request, shape: type[shapes.Request]) -> None:
    """Refuse a body by its headers alone, if they are enough for that."""
    if (request.content_length or 0) > _largest(shape):
        raise _too_large(shape)
    kinds = (JSON, FORM) if issubclass(shape, shapes.Code) else (JSON,)
    is_typed = request.body_exists and "Content-Type" in request.headers  # Some clients give an empty body a type.
    if is_typed and request.content_type not in (*kinds, _CURLS_DEFAULT):
        raise Rejection(415, f"send the body as {' or '.join(kinds)}")


def may_be_large(request: web.Request, shape: type[shapes.Request]) -> bool:
    """Whether a body may take more memory than one without code can."""
    is_measured = request.content_length is not None and "Content-Encoding" not in request.headers
    size = request.content_length if is_measured else _largest(shape)
    return request.body_exists and (size or 0) > MAX_OTHER_BODY


async def body(request: web.Request, shape: type[shapes.Request], subject: str) -> Any:
    """An `Upload` if the shape has code, and otherwise a value of that shape."""
    try:
        async with asyncio.timeout(_ARRIVAL_SECONDS):
            if issubclass(shape, shapes.Code) and request.content_type == FORM:
                return await _form(request, shape, subject)
            text = await request.clone(client_max_size=_largest(shape) + 1).read() or b"{}"
    except TimeoutError:
        raise Rejection(408, f"the body had not arrived after {_ARRIVAL_SECONDS} s: send it again") from None
    except web.HTTPRequestEntityTooLarge:
        raise _too_large(shape) from None
    except (ValueError, AssertionError, RuntimeError, HttpProcessingError, web.RequestPayloadError) as error:
        raise Rejection(400, f"the body is malformed: {error}") from None
    if issubclass(shape, shapes.Code):
        return Upload(shape, subject, text, {})
    try:
        return msgspec.json.decode(text, type=shape)
    except (msgspec.DecodeError, UnicodeError, RecursionError) as error:
        raise Rejection(400, f"the request's JSON does not fit: {error}") from None


async def _form(request: web.Request, shape: type[shapes.Code], subject: str) -> Upload:
    files, parts, size = dict[str, bytes](), dict[str, bytes](), 0
    rows_name = ""
    async for part in await request.multipart():
        if not isinstance(part, BodyPartReader) or part.name not in ("file", *_SINGLE_PARTS):
            raise Rejection(400, "a form has only `request`, `file`, `archive` and `each`: put options in `request`")
        place, name = (files, part.filename or "") if part.name == "file" else (parts, part.name)
        if name in place:
            raise Rejection(400, f"the form has {name!r} twice: give a file its path with `;filename=PATH`")
        chunks = []
        while not part.at_eof():
            chunks.append(await part.read_chunk(1 << 18))
            size += len(chunks[-1])
            if size > MAX_UPLOAD or len(files) >= MAX_FILES:
                raise _too_large(shape)
        place[name] = b"".join(chunks)
        if part.name == "each":
            rows_name = part.filename or ""
    each = (rows_name, parts["each"]) if "each" in parts else None
    return Upload(shape, subject, parts.get("request", b"{}"), files, parts.get("archive", b""), each)


def _largest(shape: type[shapes.Request]) -> int:
    return MAX_UPLOAD if issubclass(shape, shapes.Code) else MAX_OTHER_BODY


def _too_large(shape: type[shapes.Request]) -> Rejection:
    return Rejection(413, f"this request holds at most {_largest(shape) // MIB} MiB, in {MAX_FILES:,} files: send less")
