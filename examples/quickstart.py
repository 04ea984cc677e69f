from openai import OpenAI

from lookahead import tool

client = OpenAI()


@tool(prefetch=True, quota="model")
def ask(prompt):
    reply = client.chat.completions.create(model="gpt-4o-mini", messages=[{"role": "user", "content": prompt}])
    return reply.choices[0].message.content


for city in ["Lisbon", "Oslo", "Kyoto", "Lima", "Accra", "Perth", "Quebec", "Tunis"]:
    sights = ask(f"List the sights of {city}.")
    print(city, ask(f"Plan one day around these: {sights}")[:60])
