"""What a parked run says to its operator."""

from __future__ import annotations

import time

from lookahead.core.messages import Park

DOUBT = "doubt."
"""Begins the key of a park that has no step to make again, but only doubts to accept."""

LOST_RECORD = f"{DOUBT}store"
"""The key of a run that may have gone further than its record, since the cluster's store has gone back in time."""

DEADLINE = "deadline."
"""Before a line: the key of a park at a deadline that lost time may have used up."""

OUTPUT = "output"
"""The key of a park at output that differs on replay. Settled, the run goes on with what it prints now."""

UNKNOWN_OUTCOME = "this side effect was started, and the run was cut off before its outcome was saved"

VALUE_IN_A_TOOL = (
    'A value of 0, or such as {"returncode": 1, "stdout": ""}, is the command\'s, and the tool goes on. '
    "Any other is the tool's result, and skips the rest of the tool."
)


def message(run_id: str, park: Park, options: tuple[str, ...] = ()) -> str:
    """`options` are those that a command needs to find the run, such as --cluster and its file."""
    call_id = f" Its call id is {park.call_id}." if park.call_id and park.call_id not in park.reason else ""
    place = f" at {park.line}" if park.line else ""
    return f"run {run_id} is parked{place}: {park.reason}{call_id}{remedy(run_id, park, options)}"


def remedy(run_id: str, park: Park, options: tuple[str, ...] = ()) -> str:
    """Commands that work when they are pasted, each on a line of its own."""
    if not park.key:
        return ""
    from shlex import join

    def command(flag: str, comment: str) -> str:
        words = (flag, "--", run_id) if run_id.startswith("-") else (run_id, flag)
        return f"\n  {join(['lookahead', 'settle', *options, *words])}    # {comment}"

    if names_no_call(park.key) or park.key == OUTPUT:
        return "\nIf that is harmless, or you have put it right, run:" + command("--not-done", "Go on.")
    not_done = command("--not-done", "Make it again.")
    if not park.key.startswith(("effect.", "step.", "committed.", "outlasts.")):
        return f"\nTo go on, run:{not_done}"
    done = command("--done", "Go on without it. Add --value JSON if the script uses its result.")
    return f"\nFind out whether it took effect, and run one of these:{done}{not_done}"


def names_no_call(key: str | None) -> bool:
    """Whether any settlement of such a park lets the script act, so that one as done has to be refused."""
    return bool(key and key.startswith((DOUBT, DEADLINE)))


def cannot_be_done(run_id: str) -> str:
    return (
        f"the park of run {run_id} has no call to count as done: `lookahead cancel` leaves the run as it is, "
        "and `settle --not-done` lets it go on, and perhaps repeat what was done"
    )


def suggestion(is_tool: bool) -> str:
    mark = "mark the tool with @tool(idempotent=True)" if is_tool else "name its route with --idempotent"
    return f"If it is always safe to repeat, {mark}, and it will not park a run again."


def moment(seconds: float) -> str:
    return time.strftime("%Y-%m-%d %H:%M:%S UTC", time.gmtime(seconds))
