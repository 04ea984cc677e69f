from agent_tools import ask

MAX_CPS = 19


class Translator:
    def __init__(self, language, cues):
        self.language = language
        self.cues = cues
        self.shortened = 0
        script = " ".join(cue.text for cue in cues)
        self.glossary = ask(f"Fix the {language} for the names and terms in this script.\n{script}", "<lines 3 5>")

    def translate(self, index):
        cue = self.cues[index]
        around = " / ".join(c.text for c in self.cues[max(0, index - 1) : index + 2])
        prompt = f"Glossary:\n{self.glossary}\nScene: {around}\nTranslate into {self.language}: {cue.text}"
        result = cue._replace(text=ask(prompt, "<words 5>"))
        if result.speed > MAX_CPS:
            self.shortened += 1
            result = result._replace(text=ask(f"Shorten this {self.language} subtitle: {result.text}", "<words 4>"))
        return result
