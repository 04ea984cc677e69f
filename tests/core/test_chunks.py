"""Chunks come back as they were saved, in any order, and each is saved once."""

import random
from unittest.mock import Mock

import pytest

from lookahead.core.packs import MOST_IN_FLIGHT, SavePack, reply
from lookahead.workspace import chunks
from lookahead.workspace.chunks import Chunks

pytestmark = pytest.mark.quick


class Runner:
    """Answers only while the script waits, and the latest request first."""

    def __init__(self):
        self.inboxes, self.packs, self.unanswered = {}, {}, []

    def send(self, request):
        self.unanswered.append(request)
        assert len(self.unanswered) <= MOST_IN_FLIGHT

    def wait(self, ready):
        while not ready():
            request = self.unanswered.pop()
            if is_save := type(request) is SavePack:
                self.packs[request.key] = request.data
            data, error = self.packs.get(request.key, b""), "" if request.key in self.packs else "it is lost"
            self.inboxes[request.key].append(reply(request.key, b"" if is_save else data, error))


@pytest.mark.parametrize("seed", range(5))
def test_another_attempt_reads_scattered_chunks_and_saves_none_again(monkeypatch, seed):
    for name, value in {"PACK_BYTES": 500, "_SMALL_SNAPSHOT": 0, "_READ_AHEAD": 1500}.items():
        monkeypatch.setattr(chunks, name, value)
    dice, runner = random.Random(seed), Runner()
    pieces = [dice.randbytes(dice.randint(1, 200)) for _ in range(300)]
    first = Chunks(runner, Mock(digests=set()))
    manifest = first.commit(digests := first.add(pieces * 2))
    assert not runner.unanswered and len(manifest) > MOST_IN_FLIGHT
    assert sum(len(data) for key, data in runner.packs.items() if key not in manifest) == sum(map(len, set(pieces)))

    second = Chunks(runner, Mock(digests=set()))
    assert second.read_manifest(manifest) == digests and second.room == first.room
    wanted = dice.choices(range(300), k=1000)
    read = second.reader(digests[at] for at in wanted)
    assert all(read(digests[at]) == pieces[at] for at in wanted if dice.random() < 0.8)

    before = set(runner.packs)
    second.add(pieces)
    assert set(second.commit(["changed"])) == runner.packs.keys() - before


def test_a_lost_pack_costs_only_its_own_chunks(monkeypatch):
    monkeypatch.setattr(chunks, "PACK_BYTES", 100)
    saved, pieces = Chunks(runner := Runner(), Mock(digests=set())), [bytes([number]) * 100 for number in range(5)]
    saved.commit(digests := saved.add(pieces))
    runner.packs = {key: data for key, data in runner.packs.items() if data not in (pieces[0], pieces[4])}
    read = saved.reader(digests)
    with pytest.raises(chunks.Unavailable, match="it is lost"):
        read(digests[0])
    assert read(digests[1]) == pieces[1]
    assert saved.commit(saved.add([b"a" * 100, b"b" * 100]))
