"""Backfill a warehouse's tables in dependency order, diagnosing failures and skipping what they block."""

import sys
from enum import Enum, auto
from graphlib import TopologicalSorter

from agent_tools import ask, notify, read_file, sandbox, write_file

PROJECT = sys.argv[1] if len(sys.argv) > 1 else "demo"
DEPENDS = {
    "orders": ["raw_orders", "raw_fx"],
    "customers": ["raw_users"],
    "sessions": ["raw_events", "raw_users"],
    "revenue": ["orders"],
    "retention": ["customers", "sessions"],
    "attribution": ["sessions", "orders"],
    "board_pack": ["revenue", "retention"],
}


class State(Enum):
    BUILT = auto()
    PATCHED = auto()
    FAILED = auto()
    BLOCKED = auto()


def build(table):
    state = State.BUILT
    for attempt in range(3):
        run = sandbox(f"dbt run --project-dir {PROJECT} -s {table} --vars 'attempt: {attempt}'")
        if run["exit_code"] == 0:
            return state
        match ask(f"Why did {table} fail?\n{read_file('sandbox.log')}", "<pick transient=4 schema=5 permissions=1>"):
            case "schema":
                path = f"{PROJECT}/models/{table}.sql"
                write_file(path, ask(f"Fix the model.\n{read_file(path)}\n{run['stdout']}", "<lines 4 8>"))
                state = State.PATCHED
            case "permissions":
                break
    return State.FAILED


states, warnings = {}, {}
for table in TopologicalSorter(DEPENDS).static_order():
    if any(states[parent] in (State.FAILED, State.BLOCKED) for parent in DEPENDS.get(table, ())):
        states[table] = State.BLOCKED
        continue
    states[table] = build(table)
    if states[table] is State.FAILED:
        notify("data-oncall", f"{table} did not build")
        continue
    profile = read_file(f"{PROJECT}/profiles/{table}.json")
    upstream = [warnings[parent] for parent in DEPENDS.get(table, ()) if parent in warnings]
    if ask(f"Does the data look sane? Upstream warnings: {upstream}\n{profile}", "<pick yes=2 no=1>") == "no":
        warnings[table] = ask(f"Describe the oddity in {table}.\n{profile}", "<words 10>")

summary = {table: state.name.lower() for table, state in states.items()}
notify("analytics", ask(f"Report on the backfill: {summary}. Warnings: {warnings}"))
for table, state in summary.items():
    print(f"{table:12} {state:8} {warnings.get(table, '')[:23]}")
