"""Work down the conference exhibitor list until there are enough qualified leads for this week's outreach."""

import json
import sys

from agent_tools import ask, notify, search

campaign = sys.argv[1] if len(sys.argv) > 1 else "cold-chain"
WANTED = 10
CUSTOMERS = {"Borealis Foods", "Kestrel Freight", "Tidewater Labs"}
EXHIBITORS = [
    f"{name} {trade}"
    for name in ("Alder", "Borealis", "Cobalt", "Dunmore", "Elmwood", "Kestrel", "Marlow", "Norcott", "Tidewater")
    for trade in ("Foods", "Freight", "Labs", "Pharma")
]

leads = []
looked_at = 0
for company in EXHIBITORS:
    if company in CUSTOMERS:
        continue
    looked_at += 1
    about = " ".join(hit["snippet"] for hit in search(f"{company} company profile {campaign}", k=3))
    profile = json.loads(
        ask(
            f"Estimate the size of {company} and its fit (0-10) for our {campaign} sensors.\n{about}",
            '{"employees": <int 10 900>, "fit": <int 1 10>, "why": "<words 12>"}',
        )
    )
    if profile["employees"] < 80 or profile["fit"] < 6:
        print(f"skip {company} (fit {profile['fit']}, {profile['employees']} staff)")
        continue

    news = search(f"{company} announcement this year", k=1)[0]
    opener = ask(f"Write a two-line email to {company}. Hook: {news['title']}. Angle: {profile['why']}", "<words 30>")
    leads.append({"company": company, "opener": opener, **profile})
    print(f"lead {len(leads)}: {company}")
    if len(leads) >= WANTED:
        break

leads.sort(key=lambda lead: lead["fit"], reverse=True)
with open("leads.json", "w") as out:
    json.dump(leads, out, indent=2)
message = f"{len(leads)} leads from {looked_at} exhibitors: " + ", ".join(lead["company"] for lead in leads)
notify("sales", message)
print(message)
