"""A cluster run does not go on at another machine without what its commands left on the first one's disks."""

import os
import subprocess
import sys
import uuid
from contextlib import closing

import pytest

from lookahead.runner.changes import Changes
from lookahead.script.children.keeper_link import UNWATCHED

PRELUDE = """
import ctypes, os, posix, subprocess
from lookahead import tool
from lookahead.script.files import zones

has_crashed = posix.access(os.environ["MARK"], 0)
if os.environ["MOVES"]:
    zones._disk = lambda folder: (has_crashed, has_crashed)
"""
ENDING = """
tool(prefetch=True)(os.getpid)()
if not has_crashed:
    posix.mkdir(os.environ["MARK"]), ctypes.CDLL(None).kill(os.getpid(), 9)
os.system("echo finished")
"""
IN_PROGRAM = 'subprocess.run(["sh", "job.sh"], check=True)'


def is_watching_allowed():
    changes = Changes(os.getpid(), "/nowhere")
    try:
        return ("/", UNWATCHED) not in changes.report()
    finally:
        changes.close()


needs_watching = pytest.mark.skipif(not is_watching_allowed(), reason="fanotify needs CAP_SYS_ADMIN")


@pytest.fixture
def resume(scripts, cluster, tmp_path):
    """Runs a shell program that has $AWAY, crashes, and returns the outcome of the resume."""
    (away := tmp_path / "away").mkdir()
    (away / "old").write_text("old")

    def resume(program, start=IN_PROGRAM, moves=True):
        scripts.write(program, "job.sh")
        env = {"AWAY": str(away), "MARK": str(tmp_path / "mark"), "MOVES": "yes" * moves, "PY": sys.executable}
        resume.run = uuid.uuid4().hex
        outcome = scripts.submit(
            cluster, scripts.write(PRELUDE + start + ENDING), env=env, options=["--run-id", resume.run]
        )
        assert (tmp_path / "mark").exists(), outcome.stderr
        return outcome

    return resume


CHANGES = {
    "a file deep in a new folder": ("mkdir -p $AWAY/a/b; echo text > $AWAY/a/b/c", "away/a"),
    "an append": ("echo more >> $AWAY/old", "away/old"),
    "an empty folder": ("mkdir $AWAY/new", "away/new"),
    "a file that is moved out": ("echo text > result; mv result $AWAY/", "away/result"),
    "a removal": ("rm $AWAY/old", "away/old"),
    "a link": ("ln -s old $AWAY/link", "away/link"),
    "a mode": ("chmod +x $AWAY/old", "away/old"),
    "a write through a link": ("ln -s $AWAY out; echo text > out/new", "away/new"),
    "a database": (
        """$PY -c "import sqlite3; sqlite3.connect('$AWAY/db').execute('create table t (n)')" """,
        "away/db",
    ),
    "many files, of which few stay": ("cd $AWAY; touch $(seq 100); rm 1*", "away/"),
}


@needs_watching
@pytest.mark.parametrize("name", CHANGES)
def test_a_change_that_no_command_line_names_parks_a_resume_on_another_machine(resume, name):
    program, path = CHANGES[name]
    outcome = resume(program)
    assert (outcome.code, outcome.stdout) == (75, "") and path in outcome.stderr and "another machine" in outcome.stderr


def test_the_same_goes_for_a_process_that_the_script_went_on_beside_and_a_settlement_gets_past_it(
    resume, cluster, scripts
):
    start = 'child = subprocess.Popen(["sh", "job.sh"], stdin=-1)\nos.system("true"), child.communicate(b"go\\n")'
    assert resume("read line; echo text > $AWAY/new", start).code == 75
    settled = scripts.cli("settle", resume.run, "--cluster", cluster.config, "--not-done", "--wait")
    assert (settled.code, settled.stdout) == (0, "finished\n")


SKIPPED_TOOL = """
import multiprocessing
def save():
    open(os.environ["AWAY"] + "/new", "w").close()
def fork(job):
    (worker := multiprocessing.get_context("fork").Process(target=job)).start(), worker.join()
tool(lambda: {})()
"""
OTHER_WAYS = {
    "the script had removed the path": f'{IN_PROGRAM}, os.remove(os.environ["AWAY"] + "/new"), {IN_PROGRAM}',
    "the script has renamed it": f'{IN_PROGRAM}, os.rename(*(os.environ["AWAY"] + one for one in ("/new", "/newer")))',
    "a skipped tool has made it": SKIPPED_TOOL.format("(save(), fork(int))"),
    "that tool's fork has": SKIPPED_TOOL.format("fork(save)"),
}


@needs_watching
@pytest.mark.parametrize("name", OTHER_WAYS)
def test_it_parks_too_if(resume, name):
    outcome = resume("echo text > $AWAY/new", OTHER_WAYS[name])
    assert outcome.code == 75 and "away/new" in outcome.stderr, outcome.stderr


def test_a_resume_on_the_same_machine_needs_no_help(resume):
    assert resume("echo text > $AWAY/new", moves=False)[:2] == (0, "finished\n")


HARMLESS = {
    "work in the run's folder": "git init -q .; mkdir -p a/b; echo text > a/b/c; mv a d; git add .; echo up > ../up",
    "reading": "cat $AWAY/old > /dev/null; true 3<> $AWAY/old",
    "passing files": 'd=$(mktemp -d -p $AWAY); echo text > $d/a; echo text > $AWAY/b; mv $AWAY/b $d; rm -r "$d"',
}


@needs_watching
@pytest.mark.parametrize("name", HARMLESS)
def test_a_command_that_leaves_nothing_outside_does_not_park_it_whatever_others_do_meanwhile(resume, tmp_path, name):
    theirs = "while :; do mkdir theirs; echo text >> log; rmdir theirs; done"
    with subprocess.Popen(["sh", "-c", theirs], cwd=tmp_path / "away") as other:
        try:
            assert resume(HARMLESS[name])[:2] == (0, "finished\n")
        finally:
            other.kill()


@needs_watching
def test_nor_does_a_file_that_a_later_command_has_removed(resume):
    assert resume("echo text > $AWAY/new", IN_PROGRAM + ', os.system("rm $AWAY/new")')[:2] == (0, "finished\n")


def test_a_disk_that_cannot_be_watched_counts_as_changed():
    source = "import os; from lookahead.runner.changes import Changes; print(Changes(os.getpid(), '/nowhere').report())"
    as_a_user = ["unshare", "--map-user=1234", "--map-group=1234"] if is_watching_allowed() else []
    assert str(("/", UNWATCHED)) in subprocess.check_output([*as_a_user, sys.executable, "-c", source], text=True)


@needs_watching
def test_a_forks_removal_parks_a_resume_on_another_machine(resume):
    assert resume("", SKIPPED_TOOL.format('fork(lambda: os.remove(os.environ["AWAY"] + "/old"))')).code == 75


@needs_watching
def test_one_that_is_mounted_anew_as_the_watch_begins_does_not(monkeypatch):
    answers, watch = [], Changes._watch
    monkeypatch.setattr(Changes, "_watch", lambda *args: answers.pop() if answers else watch(*args))
    with closing(Changes(os.getpid(), "/nowhere")) as calm:
        answers.append(False)
        with closing(Changes(os.getpid(), "/nowhere")) as disturbed:
            assert disturbed._unwatched == calm._unwatched


@needs_watching
def test_a_disk_that_has_been_mounted_anew_as_another_device_is_the_same(resume):
    remounted = "zones._disk = lambda folder: (os.makedev(7, has_crashed), 1234)\n"
    assert resume("echo text > $AWAY/new", remounted + IN_PROGRAM)[:2] == (0, "finished\n")
