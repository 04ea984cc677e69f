from .cues import Cue, load_cues, to_srt
from .translate import Translator

__all__ = ["Cue", "Translator", "load_cues", "to_srt"]
