"""The numbered keys that encrypt what a cluster stores. `keys` in cluster.toml has them, wrapped by the secret.

The secret lets nodes and clients in, and can be replaced. A data key has to last as long as its data, and as long as
any backup of that. So a rotation adds a data key for all that is written from then on, and wraps the old ones anew.
Until the first rotation there is no list, and data key 1 is the secret itself.
"""

from __future__ import annotations

import os
from typing import TYPE_CHECKING

from lookahead.core.errors import UsageError

if TYPE_CHECKING:
    from lookahead.core.config import Config
    from lookahead.core.sealing import Seal


def unwrap(config: Config) -> list[bytes]:
    """Return the data keys, oldest first."""
    if not config.keys:
        return [config.secret.encode()]
    wrapper, keys = _wrapper(config), []
    for number, wrapped in enumerate(config.keys, 1):
        if (key := wrapper.open(f"data key {number}", bytes.fromhex(wrapped))) is None:
            raise UsageError(
                f"{config.path}: the secret does not open key {number} of `keys`. Undo any edit of those two "
                "settings, and change the secret only with `lookahead cluster rotate-secret`"
            )
        keys.append(key)
    return keys


def rotate(config: Config, secret: str) -> list[str]:
    """Return the value of `keys` that goes with a new secret: the present keys, and a new one."""
    wrapper, keys = _wrapper(config._replace(secret=secret)), [*unwrap(config), os.urandom(32)]
    return [wrapper.close(f"data key {number}", key).hex() for number, key in enumerate(keys, 1)]


def _wrapper(config: Config) -> Seal:
    from lookahead.core.sealing import Seal  # It is slow to import, and most clients never need it.

    return Seal(config.key("data keys"))
