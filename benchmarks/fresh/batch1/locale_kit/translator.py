"""A translator that follows a glossary and never translates a string twice."""

import agent_tools


class Translator:
    def __init__(self, project, language):
        self.language = language
        self.glossary = agent_tools.read_file(f"{project}/glossary/{language}.txt")
        self._memory = {}

    def __call__(self, english):
        if english not in self._memory:
            prompt = f"Glossary: {self.glossary}\nTranslate into {self.language}: {english}"
            self._memory[english] = agent_tools.ask(prompt, "<words 5>")
        return self._memory[english]

    def shorten(self, text):
        return agent_tools.ask(f"Say this more briefly in {self.language}: {text}", "<words 3>")
