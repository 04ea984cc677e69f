"""Pre-screen referred patients against the open trials, for the research nurse to review."""

import logging
import sqlite3
import sys
from contextlib import closing
from typing import Literal

from agent_tools import ask, notify, read_file
from pydantic import BaseModel

logging.basicConfig(stream=sys.stdout, level=logging.INFO, format="%(name)s: %(message)s")
logger = logging.getLogger("prescreen")

TRIALS = {
    "HEART-7": ["ejection fraction under 40%", "on a stable beta blocker dose", "no dialysis"],
    "GLYCO-2": ["type 2 diabetes", "HbA1c between 7 and 10"],
    "BREATHE": ["COPD with a flare in the past year", "no home oxygen", "former smoker"],
}


class Check(BaseModel):
    status: Literal["met", "not_met", "unknown"]
    evidence: str


def check(summary: str, criterion: str) -> Check:
    raw = ask(
        f"Patient summary:\n{summary}\n\nIs this criterion met: {criterion}?",
        '{"status": "<pick met=6 not_met=3 unknown=1>", "evidence": "<words 8>"}',
    )
    return Check.model_validate_json(raw)


def screen(summary: str, criteria: list[str]) -> tuple[str, str]:
    missing = []
    for criterion in criteria:
        result = check(summary, criterion)
        if result.status == "not_met":
            return "excluded", f"{criterion}: {result.evidence}"
        if result.status == "unknown":
            missing.append(criterion)
    return ("needs records", "; ".join(missing)) if missing else ("eligible", "")


def main(clinic: str) -> None:
    with closing(sqlite3.connect("prescreen.db")) as db:
        db.execute("CREATE TABLE IF NOT EXISTS result (patient, trial, outcome, detail, PRIMARY KEY (patient, trial))")
        for patient in (f"P{n:03d}" for n in range(41, 52)):
            chart = read_file(f"referrals/{clinic}/{patient}.txt")
            summary = ask(f"Summarise the diagnoses, medication and recent results.\n\n{chart}")
            with db:
                for trial, criteria in TRIALS.items():
                    outcome, detail = screen(summary, criteria)
                    db.execute("INSERT OR REPLACE INTO result VALUES (?, ?, ?, ?)", (patient, trial, outcome, detail))
                    logger.info("%s %s %s", patient, trial, outcome)

        query = "SELECT trial, group_concat(patient) FROM result WHERE outcome = 'eligible' GROUP BY trial ORDER BY 1"
        for trial, patients in db.execute(query):
            notify("research-nurses", f"{trial}: please review {patients}")
            print(f"{trial}: {patients}")


if __name__ == "__main__":
    main(sys.argv[1] if len(sys.argv) > 1 else "northside")
