"""Interview each persona in three turns, which the Responses API keeps on its server."""

import sys

from openai import OpenAI

task = sys.argv[1]
client = OpenAI(max_retries=8)
QUESTIONS = "What nearly made you leave?", "What would you change first?"

for persona in range(12):
    reply = client.responses.create(model="sim", input=f"You are customer {persona} of {task}. How do you use it?")
    for question in QUESTIONS:
        reply = client.responses.create(model="sim", input=question, previous_response_id=reply.id)
    print(persona, reply.output_text)
