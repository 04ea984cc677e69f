"""When may one process take the value of a function that another has computed?

The shadow is not trusted, so it only names a function and its arguments. A worker runs the function's own bytecode, and
offers the value under a key. The real thread works out the key from its own objects, and takes the value only if the
two are equal. That is as good as the call if:

1. all that it can read is in the key. A mark of `@tool(pure=True)` vouches for the libraries that it uses, and the key
   has the rest (`inputs`): its data, the user's own code (`code`) and Python's settings (`libraries`). With no mark,
   everything in its reach has to be in the key whole (`unmarked`, `paths`), or be a listed member (`standard`);
2. the call raised nothing, and did nothing to the world, which the worker watches for;
3. the key is the same afterwards, so that it changed nothing which the script can see;
4. a copy of the value is as good as the value (`values`).

Marked or not, it has to survive its worker's seal: see `shadow/processes/seal.py`. With no mark, its value is saved
for a resume only if it used no address: see `shadow/processes/addresses.py`.
"""


class Impure(Exception):
    """Why a call's value cannot be taken from another process. Its text follows the word "it"."""
