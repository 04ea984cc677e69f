"""pydantic-ai's run, awaited in a loop, whose output goes to a second agent."""

# chain: 3
import asyncio

from inputs import CITIES, get_weather
from pydantic_ai import Agent

settings = {"openai_store": False}
forecaster = Agent("openai:gpt-4o-mini", tools=[get_weather], model_settings=settings)
editor = Agent("openai:gpt-4o-mini", model_settings=settings)


async def main():
    for city in CITIES:
        forecast = await forecaster.run(f"Weather in {city}?")
        print(city, (await editor.run(f"Shorten: {forecast.output}")).output)


asyncio.run(main())
