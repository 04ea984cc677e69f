"""Assign bank transactions to ledger accounts, remembering merchants between runs."""

import json
import random
import re
import sys
from collections import defaultdict
from pathlib import Path

from agent_tools import ask, search

CACHE = Path("merchant_accounts.json")
ACCOUNTS = "<pick travel=3 software=3 meals=2 office=2 unknown=3>"
MERCHANTS = [
    "SQ *BLUE DOOR", "AWS EMEA", "TFL TRAVEL", "PAYPAL *FIGMA", "RYMAN", "UBER TRIP", "SQ *KILN", "GITHUB",
    "LNER WEB", "DELIVEROO", "PAYPAL *MOO", "NOTION LABS", "PREMIER INN", "ZTL*HARTS", "VIKING", "ADDISON LEE",
    "HETZNER", "ITSU", "EASYJET", "SCREWFIX", "ZTL*OKA", "TWILIO", "WEWORK", "ROYAL MAIL", "SENTRY", "AVIS",
]  # fmt: skip


def sample_statement(month):
    rng = random.Random(month)
    return [(f"{rng.choice(MERCHANTS)} {rng.randrange(10000):04d}", rng.randint(300, 60000)) for _ in range(90)]


def merchant_of(description):
    return re.sub(r"^\w+ ?\*|\s+\d+$", "", description).title()


def classify(merchant):
    account = ask(f"Which expense account does a payment to {merchant} belong in?", ACCOUNTS)
    if account != "unknown":
        return account
    hits = search(f"what does {merchant} sell", k=2)
    return ask(f"Which expense account for {merchant}?\n" + "\n".join(h["snippet"] for h in hits), ACCOUNTS)


def main():
    month = sys.argv[1] if len(sys.argv) > 1 else "2026-11"
    known = json.loads(CACHE.read_text()) if CACHE.exists() else {}
    totals = defaultdict(int)
    queries = []
    try:
        for description, pence in sample_statement(month):
            merchant = merchant_of(description)
            if merchant not in known:
                known[merchant] = classify(merchant)
            account = known[merchant]
            totals[account] += pence
            if pence > 50000:
                prompt = f"Ask the card holder for the receipt: {merchant}, GBP {pence / 100:.2f}, booked to {account}."
                queries.append(ask(prompt, "<words 15>"))
    finally:
        CACHE.write_text(json.dumps(known, indent=1, sort_keys=True))

    for account, pence in sorted(totals.items()):
        print(f"{account:10}{pence / 100:12,.2f}")
    print(f"{len(queries)} receipts to chase")
    for query in queries:
        print(" -", query)


if __name__ == "__main__":
    main()
