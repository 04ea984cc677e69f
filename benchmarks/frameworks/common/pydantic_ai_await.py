"""pydantic-ai's run, awaited in a loop, whose output goes to a second agent."""

# chain: 3
import asyncio

from inputs import CITIES, get_weather
from pydantic_ai import Agent

forecaster, editor = Agent("openai:gpt-4o-mini", tools=[get_weather]), Agent("openai:gpt-4o-mini")


async def main():
    for city in CITIES:
        forecast = await forecaster.run(f"Weather in {city}?")
        print(city, (await editor.run(f"Shorten: {forecast.output}")).output)


asyncio.run(main())
