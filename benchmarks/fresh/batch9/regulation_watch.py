"""Weekly digest of regulatory news for each market, as an e-mail file."""

import sys
from email.message import EmailMessage
from string import Template

from agent_tools import ask, notify, search

MARKETS = ["EU", "UK", "US", "Japan", "Brazil"]
TOPICS = ["packaging waste", "product safety", "data protection"]
ITEM = Template("* [$urgency] $summary\n  $url")


def stories(week, market):
    for topic in TOPICS:
        for hit in search(f"{market} {topic} regulation {week}", k=4):
            yield {**hit, "market": market, "topic": topic}


def unseen(items, seen):
    for item in items:
        if item["url"] not in seen:
            seen.add(item["url"])
            yield item


def relevant(items):
    for item in items:
        if item["score"] < 0.35:
            continue
        if ask(f"Does this bind a maker of kitchen appliances?\n{item['snippet']}", "<pick yes no>") == "yes":
            yield item


def summarised(items):
    for item in items:
        answer = ask(
            f"What changes for us in {item['market']}, and how soon?\n{item['title']}\n{item['snippet']}",
            "<pick now=1 quarter=3 later=4>\n<words 14>",
        )
        urgency, summary = answer.split("\n", 1)
        yield {**item, "urgency": urgency, "summary": summary}


def main():
    week = sys.argv[1] if len(sys.argv) > 1 else "2026-W48"
    seen = set()
    sections = []
    for market in MARKETS:
        entries = []
        for item in summarised(relevant(unseen(stories(week, market), seen))):
            entries.append(ITEM.substitute(item))
            if item["urgency"] == "now":
                notify("compliance", f"{market}, {item['topic']}: {item['summary']}")
        sections.append(f"{market}\n" + ("\n".join(entries) or "Nothing this week."))

    body = "\n\n".join(sections)
    message = EmailMessage()
    message["To"] = "compliance@example.org"
    message["Subject"] = ask(f"Write a subject line for this digest.\n\n{body}", "<words 5>")
    message.set_content(body)
    with open(f"digest-{week}.eml", "wb") as out:
        out.write(bytes(message))
    print(message["Subject"])
    print(body)


if __name__ == "__main__":
    main()
