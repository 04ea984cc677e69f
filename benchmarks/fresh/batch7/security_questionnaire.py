"""Fill in a customer's security questionnaire from our policies, within a spending limit."""

import csv
import sys
import tempfile
from pathlib import Path

from agent_tools import notify, read_file, search, write_file
from cascade import Ledger, route

CONTROLS = {
    "data": ["encryption at rest", "key rotation", "retention", "backups"],
    "people": ["background checks", "training", "offboarding"],
    "operations": ["patching", "incident response", "audit logs", "disaster recovery", "subprocessors"],
}


def answers(ledger, customer):
    for domain, controls in CONTROLS.items():
        policy = read_file(f"policies/{domain}.md")
        for control in controls:
            earlier = search(f"past questionnaires {control} {customer}", k=2)
            context = f"{policy}\nEarlier answers: {[hit['snippet'] for hit in earlier]}"
            met = route(ledger, f"Do we meet '{control}'?\n{context}", "<pick yes=6 partly=3 no=1>")
            detail = route(ledger, f"Explain our '{met}' on {control} to {customer}.\n{context}", "<words 20>")
            if met != "yes":
                notify("security", f"{customer} asks about {control}: {detail}")
            yield {"domain": domain, "control": control, "met": met, "detail": detail}


def main():
    customer = sys.argv[1] if len(sys.argv) > 1 else "demo"
    with Ledger(cents=100) as ledger, tempfile.TemporaryDirectory() as folder:
        sheet = Path(folder) / "answers.csv"
        with open(sheet, "w", newline="") as out:
            writer = csv.DictWriter(out, ["domain", "control", "met", "detail"])
            writer.writeheader()
            for row in answers(ledger, customer):
                writer.writerow(row)
                print(f"{row['control']:20}{row['met']}")
        write_file(f"questionnaires/{customer}.csv", sheet.read_text())
        notify("sales", route(ledger, f"Write a cover note for:\n{sheet.read_text()}", "<words 30>"))


if __name__ == "__main__":
    main()
