"""Translate an app's strings, with Redis as the translation memory, and tell CI when each language is ready."""

import hashlib
import json
import os

import anthropic
import redis
import requests

LANGUAGES = {"de": "German", "fr": "French", "ja": "Japanese"}
client = anthropic.Anthropic()
memory = redis.Redis.from_url(os.environ["REDIS_URL"], decode_responses=True)


def translate(source, language):
    key = f"tm:{language}:{hashlib.sha1(source.encode()).hexdigest()}"
    if cached := memory.get(key):
        return cached
    with client.messages.stream(
        model="claude-haiku-4-5",
        max_tokens=300,
        system=f"Translate this interface text into {language}. Reply with the translation only.",
        messages=[{"role": "user", "content": source}],
    ) as stream:
        translation = stream.get_final_text().strip()
    memory.set(key, translation, ex=30 * 86400)
    return translation


with open("en.json") as f:
    strings = json.load(f)

for code, language in LANGUAGES.items():
    translated = {name: translate(source, language) for name, source in strings.items()}
    with open(f"{code}.json", "w") as f:
        json.dump(translated, f, indent=2, ensure_ascii=False)
    requests.post(os.environ["WEBHOOK_URL"], json={"event": "locale_ready", "locale": code}, timeout=10)
    print(f"{language}: {len(translated)} strings")
