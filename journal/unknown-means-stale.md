# Where it is unknown whether a lookup is stale, it is

| Unknown | Now taken to mean |
|---|---|
| How a request escapes a file's name | It names the file if it has all the name's runs of ASCII letters, digits, dots and `_`. |
| What a dead process knew of its open files | A resume is a wait, and a write to all that has a name. |
| Whether a read of a pipe or socket was for a signal | It was. |
| Whether another program's commit was one | It was, at the script's next statement on that file. |
| Why a thread lost its core beside other threads | It waited, if a package's C code names `sleep`, `select`, `recv` or their like. |

## Not built

- To hold back every loopback lookup after any change to a file would need no names. A script that appends its results to a file would then overlap no lookups.
- To compare the bytes waiting on each descriptor would see C code's reads too. It would also count an event loop's wake-up socket at nearly every call.
- `pragma data_version` needs an earlier reading on the same connection, which a script that connects for each poll lacks.
- `poll` is not among the names of waits in extensions. jiter, pydantic-core, rpds, tiktoken and uuid-utils all import it, and only compute. An unknown library that names it [holds lookups back](bugs/c_read_that_does_not_block.md).
- A read of a regular file is no wait, so one of under 50 ms on a network file system is still missed. Nothing was tried for that.
