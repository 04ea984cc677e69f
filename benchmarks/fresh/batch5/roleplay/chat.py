"""A speaker with a short memory, and a loop that lets two of them talk."""

from collections import deque

from agent_tools import ask


class Speaker:
    def __init__(self, system, template="<words 20>", memory=6):
        self.system = system
        self.template = template
        self.messages = deque(maxlen=memory)

    def reply(self, heard):
        self.messages.append({"role": "user", "content": heard})
        history = "\n".join("{role}: {content}".format(**message) for message in self.messages)
        said = ask(f"{self.system}\n\n{history}", self.template)
        self.messages.append({"role": "assistant", "content": said})
        return said


def converse(bot, customer, turns):
    transcript = ["Hello, how can I help?"]
    for _ in range(turns):
        transcript.append(customer.reply(transcript[-1]))
        if transcript[-1].endswith("[bye]") and len(transcript) > 2:
            break
        transcript.append(bot.reply(transcript[-1]))
    return transcript
