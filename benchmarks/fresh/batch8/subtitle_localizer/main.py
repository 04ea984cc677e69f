"""Translate an episode's subtitles and keep every cue readable in the time it is on screen."""

import sys

from agent_tools import write_file
from localizer import Translator, load_cues, to_srt

LANGUAGES = {"de": "German", "es": "Spanish", "ja": "Japanese", "pt": "Portuguese"}


def main():
    episode = sys.argv[1] if len(sys.argv) > 1 else "s01e04"
    cues = load_cues(episode)
    for code, language in LANGUAGES.items():
        translator = Translator(language, cues)
        translated = [translator.translate(index) for index in range(len(cues))]
        write_file(f"subtitles/{episode}.{code}.srt", to_srt(translated))
        fastest = max(cue.speed for cue in translated)
        print(f"{code}: {translator.shortened} shortened, fastest {fastest:.1f} cps, opens with {translated[0].text}")


if __name__ == "__main__":
    main()
