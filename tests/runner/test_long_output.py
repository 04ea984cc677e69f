"""Standard output past what a run's record takes."""

import asyncio
import threading
import zlib

import pytest
from support.stand_in_gateway import StandInGateway

from lookahead.core.job import MAX_OUTPUT, MIB
from lookahead.core.kept import OVERFLOW, Overflow
from lookahead.core.messages import Exit, Loose
from lookahead.core.nodes import Ended, FilePiece, Saved
from lookahead.runner import output
from lookahead.runner.spool import Spool

SMALL = "from lookahead.core import job, kept; job.MAX_OUTPUT, kept.MAX_PRINTED = 1 << 20, 12 << 20\n"
COUNTS = "for number in range({}): print(f'{{number:999}}')"


def counted(lines):
    return "".join(f"{number:999}\n" for number in range(lines)).encode()


async def overflow_of(attempt):
    found = Overflow(*(await attempt.end()).notes[OVERFLOW])
    pieces = {piece.number: piece.data for piece in attempt.gateway.messages[FilePiece]}
    rest = b"".join(found.unpack(number, pieces[number])[1] for number in found.pieces_from(0))
    assert len(rest) == found.end - found.start
    return rest


@pytest.fixture
async def small(tmp_path):
    """Its runner's records take 1 MiB, and its scripts may print 12."""
    async with StandInGateway(tmp_path, patch=SMALL) as started:
        yield started


async def test_a_script_may_print_past_64_mib(gateway):
    attempt = gateway.start("for _ in range(68): print('x' * 999_999)")
    assert (await attempt.end()).code == 0
    saved = attempt.text().encode()
    assert len(saved) == MAX_OUTPUT
    is_whole = saved + await overflow_of(attempt) == (b"x" * 999_999 + b"\n") * 68
    assert is_whole and "The rest will follow" in attempt.text(2)


async def test_a_script_that_prints_for_ever_is_stopped_and_told_why(small):
    attempt = small.start(COUNTS.format(10**12))
    assert (await attempt.end()).code == 137
    assert "output reached the limit of 12 MiB" in attempt.text(2)
    printed = attempt.text().encode() + await overflow_of(attempt)
    assert 12 * MIB <= len(printed) <= 13 * MIB and counted(14_000).startswith(printed)


@pytest.mark.parametrize("saved", [MIB - 1, MIB])
async def test_a_resume_prints_again_what_its_runner_had_held(small, saved):
    attempt = small.start(COUNTS.format(4000) + "\nopen('made', 'w').write('x')", written=(counted(4000)[:saved], b""))
    assert (await attempt.end()).notes["files"] == (1, 1, 1, 0, 0)
    is_whole = attempt.text().encode() + await overflow_of(attempt) == counted(4000)[saved:]
    assert is_whole
    assert {zlib.decompress(piece.data) for piece in small.messages[FilePiece] if piece.number == 1} == {b"x"}


async def test_a_run_that_can_go_on_shows_nothing_that_its_replay_would_not_compare(small):
    source = COUNTS.format(4000) + "\nimport time; held = b'x' * (300 << 20); time.sleep(600)"
    attempt = small.start(source, memory_limit=200 << 20)
    end = await attempt.end()
    assert end.code == 137 and OVERFLOW not in end.notes and not small.messages[FilePiece]
    assert f"{4_000_000 - MIB:,} bytes of standard output are left out" in attempt.text(2)


async def test_output_that_just_fits_has_no_overflow(small):
    attempt = small.start("print('x' * ((1 << 20) - 1))")
    assert len(await attempt.output()) == MIB and OVERFLOW not in (await attempt.end()).notes and not attempt.text(2)


async def test_a_run_has_not_finished_until_all_its_output_is_saved(small):
    small.keeps_files = False
    attempt = small.start(COUNTS.format(1500))
    await small.until(lambda: len(small.messages[FilePiece]) >= 2)
    assert not attempt.of(Exit)
    small.keeps_files = True
    assert len(await overflow_of(attempt)) == 1_500_000 - MIB


async def test_a_runner_with_a_full_disk_gives_the_run_back(tmp_path):
    full = "import tempfile; tempfile.TemporaryFile = lambda **_: open('/dev/full', 'wb', buffering=0)\n"
    async with StandInGateway(tmp_path, patch=SMALL + full) as gateway:
        end = await gateway.start(COUNTS.format(4000)).end()
    assert type(end) is Ended and "could not hold the script's output: No space" in end.reason


async def test_a_spool_on_a_slow_disk_says_when_it_has_room_again(tmp_path, monkeypatch):
    may_write, has_room, write = threading.Event(), asyncio.Event(), Spool._write
    monkeypatch.setattr(Spool, "_write", lambda spool, piece: may_write.wait() and write(spool, piece))
    spool = Spool(tmp_path, has_room.set, pytest.fail)
    spool.add(data := counted(7000))
    await asyncio.sleep(0)
    is_held = spool.is_full and not has_room.is_set()
    may_write.set()
    await has_room.wait()
    is_whole = b"".join(map(zlib.decompress, await spool.pieces())) == data
    assert is_held and is_whole and not spool.is_full and not [*tmp_path.iterdir()]
    await spool.close()


def test_text_that_replay_held_back_to_its_end_overflows_too(monkeypatch):
    monkeypatch.setattr(output, "MAX_OUTPUT", 8)
    stream, rest = output.Printed(Saved(1, b"a\nfirst\n", (Loose(2, 8),))), bytearray()
    stream.on_overflow = rest.extend
    assert (stream.take(b"a\nfir"), stream.finish()) == (None, None)
    assert (stream.length, rest, stream.superseded) == (8, b"fir", [(2, 8)])
    assert not output.is_replay_of(Saved(1, b"a\nfirst\n"), b"a\nfirst\nmore")


@pytest.mark.parametrize(
    ("offset", "numbers"), [(0, [5, 6]), (9 + MIB, [5, 6]), (10 + MIB, [6]), (11 + MIB, []), (1 << 62, [])]
)
def test_a_reader_goes_on_at_the_piece_that_has_its_offset(offset, numbers):
    assert [*Overflow(1, 5, 10, 11 + MIB).pieces_from(offset)] == numbers
