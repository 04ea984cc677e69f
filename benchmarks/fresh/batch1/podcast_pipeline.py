"""Stream podcast segments through a lazy pipeline that drops adverts and makes chapter markers."""

import sys
from functools import partial, reduce
from itertools import accumulate, chain, groupby
from operator import itemgetter

from agent_tools import ask, read_file

SHOW = sys.argv[1] if len(sys.argv) > 1 else "demo"
SEGMENT_SECONDS = 240


def pipe(source, *stages):
    return reduce(lambda stream, stage: stage(stream), stages, source)


def segments(episode):
    for part in range(5):
        text = read_file(f"{SHOW}/ep{episode}/{part:02}.vtt")
        yield {"episode": episode, "start": part * SEGMENT_SECONDS, "text": text}


def is_content(segment):
    return ask(f"Is this an advert?\n{segment['text']}", "<pick no=8 yes=2>") == "no"


def annotate(field, instruction, shape, segment):
    return {**segment, field: ask(f"{instruction}\n{segment['text']}", shape)}


def marker(segment):
    return "{:02}:{:02} {}".format(*divmod(segment["start"], 60), segment["title"])


stream = pipe(
    chain.from_iterable(map(segments, range(31, 35))),
    partial(filter, is_content),
    partial(map, partial(annotate, "title", "Give this part a chapter title.", "<words 4>")),
)

counts = []
for episode, group in groupby(stream, key=itemgetter("episode")):
    markers = list(map(marker, group))
    counts.append(len(markers))
    print(f"Episode {episode}:", ask("Write show notes for:\n" + "\n".join(markers), "<words 20>"))
    print(*markers, sep="\n")
print("chapters so far:", list(accumulate(counts)))
