"""Replay's own circumstances, such as a full disk or a link that has moved, do not change the run's files."""

import pytest

FULL = """
import posix, logging, threading
from lookahead.script.files import raw
if "FULL" in os.environ:
    scratch, raw.scratch = raw.scratch, lambda flags: (posix.open("/dev/full", os.O_WRONLY), scratch(flags)[1])

def save():
    with open("out", "w") as file:
        file.write("text\\n")
"""


@pytest.mark.parametrize(
    "writing",
    [
        "(thread := threading.Thread(target=save)).start(), thread.join()",
        'logging.basicConfig(filename="out", filemode="w", format="%(message)s"), logging.error("text")',
    ],
)
def test_a_full_disk_for_scratch_files_parks_the_run_until_there_is_room(attempts, writing):
    attempts.write(f"{FULL}{writing}\nos.system('true'), crash(), os.system('true')")
    attempts.crash()
    outcome = attempts.run(env={"FULL": ""})
    assert (outcome.code, (attempts.cwd / "out").read_text()) == (75, "text\n") and "no room" in outcome.stderr
    attempts.finish()
    assert (attempts.cwd / "out").read_text() == "text\n"


@pytest.mark.parametrize("mode", "wa")
def test_an_open_file_goes_on_though_the_link_that_led_to_it_now_leads_elsewhere(attempts, mode):
    source = f"""
os.mkdir("ours"), os.mkdir("theirs"), os.symlink("ours", "latest")
with open("latest/log", "{mode}") as file:
    print(1, file=file, flush=True), tool(note)(1), crash()
    print(2, file=file)
"""
    attempts.write(source)
    attempts.crash()
    (link := attempts.cwd / "latest").unlink(), link.symlink_to("theirs"), (link / "log").write_text("other\n")
    attempts.finish()
    assert [(attempts.cwd / name / "log").read_text() for name in ("ours", "theirs")] == ["1\n2\n", "other\n"]


def test_the_script_stays_in_a_folder_that_it_has_renamed(attempts):
    source = """
for n in range(2):
    os.mkdir("current"), os.chdir("current"), os.rename("../current", f"../done{n}"), tool(note)(n), crash(n)
    open("result", "w").close(), os.chdir("..")
"""
    attempts.write(source)
    attempts.crash(0), attempts.crash(1), attempts.finish()
    assert sorted(path.parent.name for path in attempts.cwd.glob("*/result")) == ["done0", "done1"]


def test_so_does_a_descriptor_of_it(attempts):
    source = """
os.mkdir("current"), (folder := os.open("current", os.O_RDONLY)), os.rename("current", "done"), tool(note)(1), crash()
os.mkdir("result", dir_fd=folder)
"""
    attempts.write(source)
    attempts.crash(), attempts.finish()
    assert (attempts.cwd / "done/result").exists()
