"""Answer the inbox with an Agents SDK agent that can search the help centre."""

import asyncio
import json
import os

import httpx
from agents import Agent, Runner, function_tool


@function_tool
async def search_help_centre(query: str) -> str:
    """Find help articles that match the query."""
    async with httpx.AsyncClient() as http:
        response = await http.get(f"{os.environ['API_URL']}/search", params={"q": query})
    return "\n".join(hit["snippet"] for hit in response.json()["results"])


agent = Agent(
    name="Support",
    instructions="Answer the customer. Look things up before you do.",
    model="gpt-4.1-mini",
    tools=[search_help_centre],
)


async def main():
    with open("inbox.json") as f:
        emails = json.load(f)
    async with httpx.AsyncClient() as http:
        for email in emails:
            result = await Runner.run(agent, email["body"])
            sent = await http.post(os.environ["WEBHOOK_URL"], json={"to": email["from"], "text": result.final_output})
            sent.raise_for_status()
            print(f"{email['from']}: {result.final_output}")


asyncio.run(main())
