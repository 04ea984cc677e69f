import textwrap
from typing import NamedTuple

from agent_tools import read_file


class Cue(NamedTuple):
    start: float
    end: float
    text: str

    @property
    def speed(self):
        return len(self.text) / (self.end - self.start)


def load_cues(episode):
    cues, clock = [], 0.0
    for number, line in enumerate(textwrap.wrap(read_file(f"transcripts/{episode}.txt"), 60)):
        length = 3.0 + number % 4 * 0.5
        cues.append(Cue(clock, clock + length, line))
        clock += length + 0.2
    return cues


def stamp(seconds):
    minutes, seconds = divmod(seconds, 60)
    return f"00:{int(minutes):02d}:{seconds:06.3f}".replace(".", ",")


def to_srt(cues):
    return "\n".join(f"{n}\n{stamp(c.start)} --> {stamp(c.end)}\n{c.text}\n" for n, c in enumerate(cues, 1))
