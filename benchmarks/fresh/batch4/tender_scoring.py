"""Score the bids for a tender, check the leaders' references and export the scorecard."""

import csv
import io
import sys

from agent_tools import ask, notify, read_file, search, write_file
from procurement import scoring

VENDORS = ["Altair", "Brightline", "Corvid", "Dunmore", "Eastgate", "Fennel", "Garrow", "Halcyon"]


def references_hold(tender, vendor):
    for hit in search(f"{vendor} customer complaints {tender}", k=3):
        if ask(f"Is this a red flag for {vendor}?\n{hit['snippet']}", "<pick no=5 yes=1>") == "yes":
            return False
    return True


def run(tender):
    requirements = read_file(f"{tender}/requirements.md")
    rows = []
    for vendor in VENDORS:
        bid = read_file(f"{tender}/bids/{vendor}.md")
        scores = {name: scoring.score(name, requirements, bid) for name in scoring.WEIGHTS}
        rows.append({"vendor": vendor, **scores, "total": scoring.weighted(scores)})
    rows.sort(key=lambda row: -row["total"])

    qualified = [row["vendor"] for row in rows if row["security"] >= 3]
    winner = next((vendor for vendor in qualified if references_hold(tender, vendor)), None)

    sheet = io.StringIO()
    writer = csv.DictWriter(sheet, fieldnames=list(rows[0]), lineterminator="\n")
    writer.writeheader()
    writer.writerows(rows)
    write_file(f"{tender}/scorecard.csv", sheet.getvalue())
    print(sheet.getvalue(), end="")
    if winner is None:
        notify("procurement", f"No acceptable bid for {tender}")
        print("retender")
        return

    for row in rows:
        outcome = "award" if row["vendor"] == winner else "regret"
        notify(row["vendor"], ask(f"Write the {outcome} letter for {tender}, with feedback: {row}"))
    print("awarded to", winner)


if __name__ == "__main__":
    run(sys.argv[1] if len(sys.argv) > 1 else "demo")
