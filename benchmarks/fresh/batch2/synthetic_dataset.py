"""Generate training examples lazily until each intent has enough that pass a quality filter."""

import json
import sys
from collections import Counter
from itertools import count, cycle, islice

from agent_tools import ask, write_file

NAME = sys.argv[1] if len(sys.argv) > 1 else "demo"
INTENTS = ("book_table", "cancel_booking", "ask_allergens", "opening_hours")
PERSONAS = ("terse", "chatty", "annoyed", "non-native")
PER_INTENT = 4


def drafts(intent):
    for n, persona in zip(count(), cycle(PERSONAS)):
        text = ask(f"[{NAME} #{n}] As a {persona} diner, say something that means {intent}", "<words 12>", 1.0)
        yield {"intent": intent, "persona": persona, "text": text}


def unique(items, key):
    seen = set()
    for item in items:
        if (k := key(item)) not in seen:
            seen.add(k)
            yield item


def natural(example):
    return int(ask(f"How natural is this, from 1 to 10?\n{example['text']}", "<int 2 10>")) >= 4


def with_reply(example):
    return example | {"reply": ask(f"Answer as the restaurant: {example['text']}", "<words 15>")}


def examples():
    for intent in INTENTS:
        fresh = unique(drafts(intent), key=lambda e: e["text"].casefold())
        yield from map(with_reply, islice(filter(natural, fresh), PER_INTENT))


dataset = list(examples())
write_file(f"datasets/{NAME}.jsonl", "\n".join(map(json.dumps, dataset)))
for persona, n in Counter(e["persona"] for e in dataset).most_common():
    print(persona, n)
print(len(dataset), "examples; last:", dataset[-1]["text"])
