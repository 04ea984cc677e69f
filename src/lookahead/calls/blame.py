"""Whether guesses may be why one try at a call has failed. Every refusal, timeout and cut is judged here.

If they may, `retries` asks a read again. A side effect, or a stream whose start the script has, cannot be: it is given
more time if it is only late, and otherwise the run parks. journal/one-account-of-guesses.md has the other options.
"""

from __future__ import annotations

from collections.abc import Hashable

from lookahead.calls.gate import Gate
from lookahead.calls.verdicts import Verdict
from lookahead.quota.congestion import LONGEST_PAUSE, Scope

TOGETHER = 0.1  # Requests that are sent within this time reach a server in any order.


class Blame:
    """One try's entries in the accounts of its gate and of its host, and what those say about its failure."""

    def __init__(self, run: str, scope: Scope, gate: Gate, hosts_gate: Gate | None) -> None:
        self._run, self._scope, self._gate, self._now = run, scope, gate, gate.now
        self.gates = [gate] if hosts_gate is None or hosts_gate is gate else [gate, hosts_gate]
        self._accounts = [each.quota.congestion.footprint for each in self.gates]
        self._others = self._accounts[1:]  # Its own gate tells the first of starts, refusals and ends.
        self._sent_at = self._now()

    # Events.

    def sent(self, call: Hashable, is_guess: bool, age: float = 0.0) -> None:
        self._sent_at = self._now() - age
        for gate in self.gates[1:] if is_guess else ():
            gate.quota.congestion.footprint.sent(call, self._run, self._sent_at, self._scope)
            gate.spread_news()

    def used(self, call: Hashable, credit: float, is_in_flight: bool) -> None:
        for account in self._accounts:
            account.promoted(call)
            account.used(self._run, self._now(), credit, self._scope, is_in_flight)

    def refused(self, call: Hashable) -> None:
        for account in self._others:
            account.refused(call)

    def ended(self, call: Hashable, may_go_on: bool, is_answered: bool) -> None:
        now = self._now()
        for account in self._accounts:
            if may_go_on:
                account.hung_up(call, now)
            elif is_answered:
                account.answered(self._scope, self._sent_at, now)
        for account in self._others:
            account.ended(call, now, self._gate.quota.congestion.least_work)

    # Judgements.

    def for_refusal(self, verdict: Verdict, pause: float, may_be_rate: bool, is_fresh: bool) -> bool:
        """`is_fresh` says that no other gateway can have begun to guess since its last word."""
        run, scope, now = self._run, self._scope, self._now()
        if verdict is Verdict.LASTING:
            return any(account.has_surplus(run, now, scope, LONGEST_PAUSE) for account in self._accounts)
        return any(
            account.had_company(run, now, scope, now - self._sent_at, pause, is_fresh)
            or (may_be_rate and account.has_surplus(run, now, scope, pause))
            for account in self._accounts
        )

    def had_company(self, call: Hashable, before: float = 0.0, is_fresh: bool = True) -> bool:
        """Tell whether its provider has had another guess since so many seconds `before` it was sent."""
        now = self._now()
        return any(account.has_guessed(now, now - self._sent_at + before, is_fresh, call) for account in self._accounts)

    def had_company_under_quota(self, call: Hashable, before: float = 0.0) -> bool:
        """Tell whether its own gate is known to have had another guess since so long `before` it was sent."""
        return self._accounts[0].has_guessed(self._now(), self._now() - self._sent_at + before, True, call)

    def guesses_in_flight(self) -> int:
        return max(account.early for account in self._accounts)

    def most_guesses(self) -> int:
        """Return the most that were in flight since it was sent, also while nothing was heard of it."""
        return max(account.most_early(self._sent_at) for account in self._accounts)

    def is_haunted(self) -> bool:
        return any(account.is_haunted(self._now(), self._now() - self._sent_at) for account in self._accounts)

    def is_shared(self) -> bool:
        """Tell whether another gateway has lately had guesses at its provider."""
        return any(account.is_shared for account in self._accounts)

    def may_be_queued(self) -> bool:
        """A provider that answers later calls meanwhile has no queue for guesses to fill."""
        return self._accounts[-1].may_queue(self._sent_at + TOGETHER)

    def for_silence(self, call: Hashable, seconds: float) -> bool:
        """Tell whether guesses may be why its server has said nothing for the last so many seconds."""
        now = self._now()
        return any(
            account.has_guessed(now, seconds, True, call) or account.is_haunted(now, seconds)
            for account in self._accounts
        )
