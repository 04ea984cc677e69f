"""The HTTP API in JSON, which every gateway serves under /v1.

`routes` has one table of all operations. `server` serves that table behind one check of the token, and `openapi`
describes it, with schemas that come from the types in `shapes`.

The API decides nothing about runs. A request is answered by a `Client`, so the commands, Python and HTTP have the same
rules and the same errors. A submit gets a process of its own, `submitter`, since reading a folder or 100,000 rows would
hold up the gateway's calls. Whatever waits or streams reads from the gateway's own operations, and takes no thread.
"""
