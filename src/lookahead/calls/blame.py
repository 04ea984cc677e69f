"""One try's entries in the accounts of its provider's guesses, and the `Scene` that those give about its failure.

If guesses may be why it has failed, `retries` asks a read again. A side effect, or a stream whose start the script has,
cannot be: it is given more time if it is only late, and otherwise the run parks. journal/one-account-of-guesses.md has
the other options.
"""

from __future__ import annotations

from collections.abc import Hashable
from typing import Any

from lookahead.calls.bookings import LATELY, MOST_FAILURES, TOGETHER, Consult, Scene
from lookahead.calls.hosts import Stamp
from lookahead.calls.providers import Place
from lookahead.calls.verdicts import Verdict
from lookahead.quota.congestion import LONGEST_PAUSE, Phase
from lookahead.quota.evidence import Evidence


class Blame:
    def __init__(self, run: str, place: Place, age: float = 0.0) -> None:
        """It goes by the accounts of the try's gate and of its host. The try was sent `age` seconds ago."""
        self._run, self._place, self._scope, self._now = run, place, place.scope, place.gate.now
        self._gates = [place.gate, place.server.gate] if place.server and not place.host else [place.gate]
        self._accounts = [each.quota.congestion.footprint for each in self._gates]
        self._others = self._accounts[1:]  # Its own gate tells the first of starts, refusals and ends.
        self._sent_at = self._now() - age

    @property
    def age(self) -> float:
        return self._now() - self._sent_at

    # Events.

    def sent(self, call: Hashable, is_guess: bool, age: float) -> None:
        self._sent_at = self._now() - age
        for gate in self._gates[1:] if is_guess else ():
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
            account.ended(call, now, self._place.gate.quota.congestion.least_work)

    # Readings.

    def evidence(self, is_stream: bool) -> Evidence:
        """Return how streams, or else side effects, have fared at its provider."""
        congestion = (self._gates[0] if self._place.declared else self._gates[-1]).quota.congestion
        return congestion.streams if is_stream else congestion.effects

    def had_company(self, call: Hashable, before: float = 0.0, is_fresh: bool = True) -> bool:
        """Tell whether its provider has had another guess since so many seconds `before` it was sent.

        `is_fresh` says that no other gateway can have begun to guess since its last word.
        """
        now = self._now()
        return any(account.has_guessed(now, now - self._sent_at + before, is_fresh, call) for account in self._accounts)

    def crowd(self, call: Hashable, stamp: Stamp | None) -> int:
        """Return the most guesses that its provider is known to have had since it was sent."""
        most = max(account.most_early(self._sent_at) for account in self._accounts) + (stamp.ghosts if stamp else 0)
        return most or int(self.had_company(call))

    def glance(self, call: Hashable, stamp: Stamp | None, is_effect: bool = False) -> Scene:
        """Return the few facts that a try needs even if it goes well."""
        quota, host, now = self._place.gate.quota, self._place.host, self._now()
        facts = Scene(
            self._accounts[0].has_guessed(now),
            any(account.is_shared for account in self._accounts),
            self.had_company(call),
            self.crowd(call, stamp),
            quota.congestion.typical,
            quota.longest.at(now),
            bool(host and host.queues()),
        )
        if not is_effect or self._place.declared:
            return facts
        effects, guesses = self.evidence(False), self._accounts[-1].early
        if not guesses:
            return facts
        return facts._replace(
            bears_effects=effects.has_borne(guesses), has_failed_effects=effects.has_failed_beside_guesses()
        )

    def facts(self, call: Any, stamp: Stamp | None, asked: Consult) -> Scene:
        """Return all the facts. `call` is the try's claim, unless that has ended."""
        place, now, age, facts = self._place, self._now(), self.age, self.glance(call, stamp)
        quota, evidence = place.gate.quota, self.evidence(asked.is_stream)
        crowd = facts.crowd if asked.crowd is None else asked.crowd
        facts = facts._replace(
            may_have_had_company=self.had_company(call, is_fresh=False),
            had_company_lately=self.had_company(call, LATELY),
            may_have_had_company_lately=self.had_company(call, LATELY, is_fresh=False),
            had_company_under_quota=self._accounts[0].has_guessed(now, age, True, call),
            had_company_under_quota_lately=self._accounts[0].has_guessed(now, age + LATELY, True, call),
            guesses_in_flight=max(account.early for account in self._accounts),
            is_haunted=any(account.is_haunted(now, age) for account in self._accounts),
            may_be_queued=self._accounts[-1].may_queue(self._sent_at + TOGETHER),  # No later call has been answered.
            is_gate_calm=quota.congestion.phase is Phase.CALM,
            is_calm=all(gate.quota.congestion.phase is Phase.CALM for gate in place.gates_at_host()),
            explains_refusal=self._explains_refusal(asked, is_fresh=True),
            may_explain_refusal=self._explains_refusal(asked, is_fresh=False),
            explains_silence=self._explains_silence(call, asked.timeout),
            may_be_overdrawn=quota.may_be_overdrawn(now, but=call) or quota.congestion.others_may_be_overdrawn(),
            ends_streams_well=bool(place.server and place.server.ends_streams_well),
        )
        if asked.is_judged:
            failures = sum(evidence.blames(crowd, least + 1, asked.is_counted) for least in range(MOST_FAILURES))
            facts = facts._replace(
                failures=failures, has_success=evidence.has_success(crowd), has_enough=evidence.is_enough(crowd)
            )
        if not (host := place.host):
            return facts
        return facts._replace(
            was_crowded=bool(stamp and host.was_crowded(stamp, asked.began_early)),
            answered_meanwhile=host.answered_since(stamp) if stamp else 0,
            has_ghosts=host.has_ghosts(),
            has_quota_guesses=len(host.gates) > 1,
            lookups=host.lookups_in_the_way(),
        )

    def _explains_refusal(self, asked: Consult, is_fresh: bool) -> bool:
        run, scope, now, verdict = self._run, self._scope, self._now(), Verdict[asked.verdict]
        if verdict is Verdict.LASTING:
            return any(account.has_surplus(run, now, scope, LONGEST_PAUSE) for account in self._accounts)
        return verdict in (Verdict.REFUSED, Verdict.DOUBTFUL) and any(
            account.had_company(run, now, scope, self.age, asked.pause, is_fresh)
            or (asked.may_be_rate and account.has_surplus(run, now, scope, asked.pause))
            for account in self._accounts
        )

    def _explains_silence(self, call: Hashable, seconds: float) -> bool:
        now = self._now()
        return any(
            account.has_guessed(now, seconds, True, call) or account.is_haunted(now, seconds)
            for account in self._accounts
        )
