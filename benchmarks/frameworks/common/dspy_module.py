"""A DSPy module of the script's own, with two steps."""

# chain: 2
import dspy
from inputs import CITIES

dspy.configure(lm=dspy.LM("openai/gpt-4o-mini"))


class Guide(dspy.Module):
    def __init__(self):
        self.find, self.plan = dspy.Predict("city -> sights"), dspy.Predict("sights -> plan")

    def forward(self, city):
        return self.plan(sights=self.find(city=city).sights)


guide = Guide()
for city in CITIES:
    print(city, guide(city=city).plan)
