"""A script that knows nothing of lookahead, and streams its answers. Its route is marked on the command line:

lookahead run --prefetch 'POST */chat/completions' examples/no_edit.py
"""

from openai import OpenAI

client = OpenAI()

for language in ["Basque", "Czech", "Finnish", "Hausa", "Tamil", "Welsh"]:
    print(f"\n{language}:")
    messages = [{"role": "user", "content": f"Translate our welcome email into {language}."}]
    for chunk in client.chat.completions.create(model="gpt-4o-mini", messages=messages, stream=True):
        print(chunk.choices[0].delta.content or "", end="", flush=True)
    print()
