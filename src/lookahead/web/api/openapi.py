"""Describes a table of routes in OpenAPI 3.1."""

from __future__ import annotations

import re
from collections.abc import Sequence
from typing import Any

import msgspec

from lookahead.web.api import shapes
from lookahead.web.api.routes import BYTES, JSON, JSON_LINES, Route

FORM = "multipart/form-data"
_BINARY = {"type": "string", "format": "binary"}
_ERRORS = {
    "400": "The request is malformed, or asks for something that cannot be.",
    "401": "The token is missing or wrong.",
    "404": "There is no such run, batch or file.",
    "408": "The body did not arrive in time. Nothing was done.",
    "409": "The run or batch is not in a state that allows this, or its name was used for something else.",
    "413": "The request is past a limit on size.",
    "415": "The body is neither JSON nor a form that this operation takes.",
    "429": "The gateway has had too many requests. This one may have taken effect.",
    "503": "The store did not answer in time. The request may still take effect.",
}


def document(routes: Sequence[Route]) -> dict[str, Any]:
    kinds = [shapes.Error, *(kind for route in routes for kind in (route.answer, route.body) if kind)]
    references, components = msgspec.json.schema_components(kinds, ref_template="#/components/schemas/{name}")
    schemas = dict(zip(kinds, references, strict=True))
    paths: dict[str, dict[str, Any]] = {}
    for route in routes:
        paths.setdefault(route.path, {})[route.method.lower()] = _operation(route, schemas)
    content = {JSON: {"schema": schemas[shapes.Error]}}
    return {
        "openapi": "3.1.0",
        "info": {"title": "lookahead", "version": "1", "description": "Runs and batches on a lookahead cluster."},
        "security": [{"token": []}],
        "paths": paths,
        "components": {
            "schemas": components,
            "responses": {status: {"description": text, "content": content} for status, text in _ERRORS.items()},
            "securitySchemes": {"token": {"type": "http", "scheme": "bearer"}},
        },
    }


def _operation(route: Route, schemas: dict[Any, Any]) -> dict[str, Any]:
    _, components = msgspec.json.schema_components([route.query])
    in_query = components[route.query.__name__]["properties"]
    parameters = [
        {"name": name, "in": "path", "required": True, "schema": {"type": "string", "minLength": 1}}
        for name in re.findall(r"{(\w+)}", route.path)
    ]
    parameters += [{"name": name, "in": "query", "schema": schema} for name, schema in in_query.items()]
    errors = {status: {"$ref": f"#/components/responses/{status}"} for status in _ERRORS}
    operation = {
        "operationId": route.handler.__name__,
        "summary": route.handler.__doc__,
        "parameters": parameters,
        "responses": _success(route, schemas) | errors,
    }
    if route.body:
        content = {JSON: {"schema": schemas[route.body]}}
        if issubclass(route.body, shapes.Code):
            content[FORM] = _form(route.body, schemas[route.body])
        is_required = any(field.required for field in msgspec.structs.fields(route.body))
        operation["requestBody"] = {"required": is_required, "content": content}
    return operation


def _success(route: Route, schemas: dict[Any, Any]) -> dict[str, Any]:
    if route.media == BYTES:
        return {"200": {"description": "The bytes.", "content": {BYTES: {}}}}
    if route.media == JSON_LINES:
        text = f"Each line is a {route.answer.__name__}."
        return {"200": {"description": text, "content": {JSON_LINES: {"x-itemSchema": schemas[route.answer]}}}}
    if route.answer is None:
        return {"204": {"description": "It is done."}}
    return {"200": {"description": "The answer.", "content": {JSON: {"schema": schemas[route.answer]}}}}


def _form(body: type[shapes.Code], request: dict[str, Any]) -> dict[str, Any]:
    parts = {
        "request": request,
        "file": {"type": "array", "items": _BINARY, "description": "Each one's filename is its path in the folder."},
        "archive": _BINARY | {"description": "A tar file of the folder, which may be compressed."},
    }
    if body is shapes.NewBatch:
        parts["each"] = _BINARY | {"description": "The rows, as JSON Lines, CSV or plain lines."}
    schema = {"type": "object", "properties": parts, "additionalProperties": False}
    return {"schema": schema, "encoding": {"request": {"contentType": JSON}}}
