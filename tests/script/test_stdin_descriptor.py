"""Every way of reading standard input goes through the one record."""

import pytest

READS = {
    "os.read": "os.read(0, 4)",
    "open": "open(0, 'rb', buffering=0, closefd=False).read(4)",
    "fdopen": "os.fdopen(0, 'rb', 0, closefd=False).read(4)",
    "path": "open('/dev/stdin', 'rb', buffering=0).read(4)",
    "stream": "sys.stdin.buffer.raw.read(4)",
}


@pytest.mark.parametrize(
    ("before", "after"), [*((way, "stream") for way in READS), *(("stream", way) for way in READS if way != "stream")]
)
def test_a_resume_reads_on_from_where_the_run_had_got(attempts, before, after):
    attempts.write(f"first = {READS[before]}\ntool(note)(1), crash()\nprint(first, {READS[after]})")
    attempts.crash(stdin="one two three")
    assert attempts.finish(stdin="one two three") == "b'one ' b'two '\n"


def test_text_that_was_read_by_the_descriptor_needs_no_input_again(attempts):
    attempts.write("lines = open(0).readlines()\ntool(note)(1), crash()\nprint(lines)")
    attempts.crash(stdin="one\ntwo\n")
    assert attempts.finish() == "['one\\n', 'two\\n']\n"


def test_another_file_that_gets_the_number_is_not_taken_for_the_input(attempts):
    attempts.write("""
        reading, writing = os.pipe()
        os.dup2(reading, 0), os.write(writing, b"own")
        first = os.read(0, 9)
        tool(note)(1), crash()
        os.write(writing, b"pipe")
        print(first, os.read(0, 9))
    """)
    attempts.crash(stdin="input")
    assert attempts.finish(stdin="input") == "b'own' b'pipe'\n"
