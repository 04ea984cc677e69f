"""The OpenAI Agents SDK's Runner.run_sync."""

# chain: 2
from agents import Agent, Runner, function_tool
from inputs import CITIES, get_weather

agent = Agent(name="Forecaster", instructions="Be brief.", model="gpt-4o-mini", tools=[function_tool(get_weather)])
for city in CITIES:
    print(city, Runner.run_sync(agent, f"Weather in {city}?").final_output)
