"""When may one process take the value of a function that another has computed?

The shadow is not trusted, so it only names a function and its arguments. A worker runs the function's own bytecode, and
offers the value under a key. The real thread works out the key from its own objects, and takes the value only if the
two are equal. That is as good as the call if:

1. the function is marked `@tool(pure=True)`, which vouches for the libraries that it uses, and all else that it can
   read is in the key (`inputs`): its data, the user's own code (`code`) and Python's settings (`libraries`);
2. the call raised nothing, and did nothing to the world, which the worker watches for;
3. the key is the same afterwards, so that it changed nothing which the script can see;
4. a copy of the value is as good as the value (`values`).

An unmarked function is never taken: Python and its libraries reach more than a function's bytecode names.
"""


class Impure(Exception):
    """Why a call's value cannot be taken from another process. Its text follows the word "it"."""
