# Marked work gets the same proof

`@tool(pure=True)` changed results in four ways, and unmarked work in none. The mark now vouches only for the code and settings of libraries.

- **The seal** is the same. It now allows threads, for numeric libraries. A sealed fork cannot import, so it names the module and ends, and its worker imports that and forks again.
- **The walk** leaves to `pickle` only libraries' data. Functions, the user's classes and their objects are walked wherever they are met.
- **The copy** takes the user's objects field by field. It refuses errors, NaN, and anything older than the call that is neither a walked input nor immutable.

To ignore the mark would be simpler, but would take all work on pandas, numpy and pydantic off the other cores.

## What a mark still has to be true for

Native code that draws from a generator which was seeded before the fork makes no system call, and nor does a read of the monotonic clock break the seal.
The inputs that a run records, such as `uuid_utils` ids, do end the worker. A function that takes any other is not pure. A library's object is as good as its own pickle.
