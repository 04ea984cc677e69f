"""Digests of the Redis keys that a script watches. A watch covers all of a key, whatever the script reads of it.

A small key takes one script on the server. A large one is read in pages, so that the server is never held up for long.
"""

from __future__ import annotations

from collections.abc import Callable, Sequence
from hashlib import blake2b
from time import monotonic
from typing import Any

# A watch covers that too. Before Redis 7, only whether a key has one can be compared.
_EXPIRY = """
local function expiry(key)
    if redis.call('PTTL', key) < 0 then return '' end
    local at = redis.pcall('PEXPIRETIME', key)
    return type(at) == 'number' and string.format('%d', at) or 'expires'
end
"""
# DUMP takes as long as its key is large, and gives a hash in an order that reads can change.
_DIGESTS = (
    _EXPIRY
    + """
local sizes = {string = 'STRLEN', hash = 'HLEN', set = 'SCARD', zset = 'ZCARD', list = 'LLEN', stream = 'XLEN'}
local reads = {
    string = {'GET'}, hash = {'HGETALL'}, set = {'SMEMBERS'}, zset = {'ZRANGE', 0, -1, 'WITHSCORES'},
    list = {'LRANGE', 0, -1}, stream = {'XRANGE', '-', '+'},
}
local function digest(key)
    local kind = redis.call('TYPE', key).ok
    if kind == 'none' then return kind end
    if not sizes[kind] or redis.call(sizes[kind], key) > (kind == 'string' and 1000000 or 2000) then return '' end
    local content = redis.call(reads[kind][1], key, unpack(reads[kind], 2))
    if kind == 'hash' or kind == 'set' then
        local members, width = {}, kind == 'hash' and 2 or 1
        for at = 1, #content, width do
            members[#members + 1] = redis.sha1hex(cmsgpack.pack(content[at], content[at + width - 1]))
        end
        table.sort(members)
        content = members
    end
    return redis.sha1hex(cmsgpack.pack(kind, content) .. expiry(key))
end
local digests = {}
for at, key in ipairs(KEYS) do digests[at] = digest(key) end
return digests
"""
)
# Gives the next cursor, the key's size in members, and a digest of each member or page. A scan may give one twice.
_PAGE = (
    _EXPIRY
    + """
local key, at, kind, parts = KEYS[1], ARGV[1], redis.call('TYPE', KEYS[1]).ok, {}
local function add(one, other) parts[#parts + 1] = redis.sha1hex(cmsgpack.pack(kind, one, other)) end
local sizes = {string = 'STRLEN', hash = 'HLEN', set = 'SCARD', zset = 'ZCARD', list = 'LLEN', stream = 'XLEN'}
if not sizes[kind] then return redis.error_reply('ERR it cannot be read') end
local size, scan, later = redis.call(sizes[kind], key), ({set = 'SSCAN', hash = 'HSCAN', zset = 'ZSCAN'})[kind], '0'
if scan then
    local page, width = redis.call(scan, key, at, 'COUNT', 1000), kind == 'set' and 1 or 2
    for place = 1, #page[2], width do add(page[2][place], page[2][place + width - 1]) end
    later = page[1]
elseif kind == 'stream' then
    local page = redis.call('XRANGE', key, at, '+', 'COUNT', 1000)
    add(at, page)
    if #page == 1000 then later = '(' .. page[1000][1] end
else
    local last = at + (kind == 'list' and 1000 or 500000)
    add(at, redis.call(kind == 'list' and 'LRANGE' or 'GETRANGE', key, at, string.format('%d', last - 1)))
    if last < size then later = string.format('%d', last) end
end
parts[#parts + 1] = expiry(key)
return {later, kind == 'string' and math.floor(size / 500) or size, table.concat(parts, ' ')}
"""
)
_PAGED = "paged "
_FREE_MEMBERS, _MEMBERS_A_SECOND = 250_000, 10_000  # That a run reads in pages. The second is about 4% of its time.


class Digests:
    def __init__(self, refusal: type[Exception]) -> None:
        self._refusal = refusal  # What the client raises if the server will not run a script.
        self._spent, self._began = 0, monotonic()

    def of(self, send: Callable[..., Any], keys: Sequence[Any], saved: Sequence[Any] | None = None) -> list[Any]:
        """One for each key, which is empty if it cannot be had. With `saved`, they are made as those were."""
        try:
            found = list(send("EVAL", _DIGESTS, len(keys), *keys)) if keys else []
        except self._refusal:
            return [""] * len(keys)
        for at, key in enumerate(keys):
            if not found[at] and (saved is None or str(saved[at]).startswith(_PAGED)):
                found[at] = self._in_pages(send, key, saved is None) or found[at]
        return found

    def _in_pages(self, send: Callable[..., Any], key: Any, is_optional: bool) -> str:
        left = _FREE_MEMBERS + _MEMBERS_A_SECOND * (monotonic() - self._began) - self._spent
        parts: set[str] = set()
        at = ""
        while at != "0":
            if is_optional and left < 1000:
                return ""
            try:
                later, size, page = send("EVAL", _PAGE, 1, key, at or "0")
            except self._refusal:
                return ""
            if is_optional and not at:
                self._spent += size if size <= left else 1000
                if size > left:
                    return ""
            at = _text(later)
            parts.update(_text(page).split())
        return _PAGED + blake2b("".join(sorted(parts)).encode(), digest_size=20).hexdigest()


def _text(value: bytes | str) -> str:
    return value.decode() if isinstance(value, bytes) else value
