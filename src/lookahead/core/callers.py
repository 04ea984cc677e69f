"""Who asks a cluster for something, and whose a run or a batch is.

Whoever holds the cluster's secret is an operator, and may do anything. A token stands for a team, or for runners that
join. The store keeps a team's run or batch under the name `team:TEAM/NAME`, of which the team sees and gives only NAME.
So a team has no way to name what is another's, and two teams can use one name. An operator uses the whole names.
"""

from __future__ import annotations

import hashlib
import re
from typing import NamedTuple

from lookahead.core.errors import UsageError

TOKEN_PREFIX = "lat_"
_TEAM = r"[A-Za-z0-9][A-Za-z0-9_.-]{0,39}"


class Caller(NamedTuple):
    role: str  # operator, team or runner
    team: str = ""  # For a runner, the only team whose runs it may take, if there is one.
    token: str = ""  # The id of its token. The secret has none.
    max_priority: int | None = None

    @property
    def only_team(self) -> str | None:
        """The team to which lists are narrowed, or None for a caller who sees everything."""
        return None if self.role == "operator" else self.team

    def stored(self, name: str) -> str:
        """Return the store's name for a run or a batch that this caller has named."""
        return prefix_of(self.team) + name

    def shown(self, stored: str) -> str:
        """Return this caller's name for a stored run or batch."""
        return stored.removeprefix(prefix_of(self.team))

    def reworded(self, message: str) -> str:
        """Return one of the cluster's own messages with the names in it as this caller knows them."""
        return message.replace(f" {prefix_of(self.team)}", " ")


OPERATOR = Caller("operator")


def prefix_of(team: str) -> str:
    """Return what the stored names of a team begin with. Those of no team have no prefix."""
    return f"team:{team}/" if team else ""


def team_of(stored: str) -> str:
    """Return the team of a stored run, batch or program, or "" if it has none."""
    found = re.match(f"team:({_TEAM})/", stored) if stored.startswith("team:") else None
    return found[1] if found else ""


def own_name(stored: str) -> str:
    """Return the name by which its own team knows a stored run or batch."""
    return stored.removeprefix(prefix_of(team_of(stored)))


def check_team(name: str) -> None:
    if not re.fullmatch(_TEAM, name):
        raise UsageError("a team's name has 1 to 40 letters, digits, and - _ or ., and begins with a letter or a digit")


def hash_of(token: str) -> bytes:
    """Return what the store keeps of a token. A token has 256 random bits, so a fast hash is enough."""
    return hashlib.sha256(token.encode(errors="replace")).digest()


def id_of(hashed: bytes) -> str:
    """Return the public name of the token that has this hash."""
    return hashlib.sha256(hashed).hexdigest()[:16]
