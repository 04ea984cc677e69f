"""The OpenAI Agents SDK's Runner.run_sync."""

# chain: 2
from agents import Agent, ModelSettings, Runner, function_tool
from inputs import CITIES, get_weather

tools, settings = [function_tool(get_weather)], ModelSettings(store=False)
agent = Agent(name="Forecaster", instructions="Be brief.", model="gpt-4o-mini", tools=tools, model_settings=settings)
for city in CITIES:
    print(city, Runner.run_sync(agent, f"Weather in {city}?").final_output)
