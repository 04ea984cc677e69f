"""Chase overdue invoices over a simulated month, reacting to what each customer writes back."""

import heapq
import sys
from collections import Counter
from datetime import date, timedelta
from string import Template

from agent_tools import ask, notify, read_file

LEDGER = sys.argv[1] if len(sys.argv) > 1 else "demo"
START, END = date(2026, 3, 2), date(2026, 3, 31)
OWED = {"acme": 4200, "birch": 880, "cobalt": 15300, "delta": 2100, "elm": 640, "fjord": 7600, "gale": 1250, "hop": 990}
TONES = ["friendly", "firm", "final"]
LETTER = Template("Write a $tone reminder to $customer for $$$amount.\nAccount notes: $notes")


def chase(customer, level, notes):
    letter = ask(LETTER.substitute(tone=TONES[level], customer=customer, amount=OWED[customer], notes=notes))
    notify(customer, letter)
    reply = read_file(f"{LEDGER}/replies/{customer}-{level}.txt")
    intent = ask(f"We wrote: {letter}\nThey wrote: {reply}\nSo?", "<pick paid=3 promise=3 dispute=1 silence=3>")
    return intent, reply


def main():
    notes = {customer: [read_file(f"{LEDGER}/accounts/{customer}.txt")[:150]] for customer in OWED}
    agenda = [(START + timedelta(days=i % 3), -OWED[customer], customer, 0) for i, customer in enumerate(OWED)]
    heapq.heapify(agenda)
    totals = Counter()

    while agenda and agenda[0][0] <= END:
        today, priority, customer, level = heapq.heappop(agenda)
        intent, reply = chase(customer, level, notes[customer])
        print(f"{today:%d %b} {customer} ({TONES[level]}): {intent}")
        if intent == "paid":
            totals["collected"] += OWED[customer]
        elif intent == "dispute":
            notify("account-managers", ask(f"Summarise {customer}'s dispute.\n{reply}", "<words 20>"))
            totals["disputed"] += OWED[customer]
        elif level + 1 == len(TONES):
            notify("collections", f"{customer} owes {OWED[customer]}")
            totals["referred"] += OWED[customer]
        else:
            wait = int(ask(f"In how many days will they pay?\n{reply}", "<int 3 18>")) if intent == "promise" else 7
            notes[customer].append(f"{today}: {intent}")
            heapq.heappush(agenda, (today + timedelta(days=wait), priority, customer, level + 1))

    totals["open"] = sum(OWED.values()) - totals.total()
    print(dict(totals))


if __name__ == "__main__":
    main()
