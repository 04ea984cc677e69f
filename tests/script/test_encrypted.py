"""Nothing in the state folder tells a secret, whatever its name, and replay gives back what was read."""

import shutil
import uuid

import pytest

from lookahead.script.files.credentials import is_credential

LEAKS = """
import json, secrets, subprocess, urllib.request
from agent_tools import ask
settings = json.load(open("settings.json"))
ask(settings["password"])
subprocess.run(["sh", "-c", "echo $DATABASE_URL"], capture_output=True)
try:
    urllib.request.urlopen(os.environ["AGENT_URL"] + "/hooks/" + os.environ["DATABASE_URL"], b"")
except OSError:
    pass
print(tool(lambda: secrets.token_hex(16))(), sys.argv[1], flush=True)
print(settings, file=sys.stderr)
crash()
subprocess.run(["sh", "-c", "kill -9 $PPID", settings["password"]])
"""


def places_of(secret, folder):
    return [path.name for path in folder.rglob("*") if path.is_file() and secret.encode() in path.read_bytes()]


def test_no_file_of_a_run_holds_a_value_in_clear(attempts):
    secret = uuid.uuid4().hex
    (attempts.cwd / "settings.json").write_text(f'{{"password": "{secret}"}}')
    attempts.write(LEAKS)
    how = attempts.how({"DATABASE_URL": secret})
    for code in -9, 75:
        outcome = attempts.scripts.ahead(attempts.path, secret, options=["--run-id", "r"], **how)
        assert outcome.code == code and secret in attempts.cli("logs", "r").stdout
        assert places_of(secret, attempts.scripts.state) == []
        assert places_of(outcome.stdout.split()[0], attempts.scripts.state) == []


def test_a_copy_of_the_state_folder_needs_the_key_and_is_not_harmed_without_it(attempts, tmp_path):
    mine, theirs = ({"XDG_CONFIG_HOME": str(tmp_path / name)} for name in ("mine", "theirs"))
    attempts.write("import secrets\nprint(secrets.token_hex(16), flush=True)\ntool(note)(1)\ncrash()")
    token = attempts.run(env=mine | {"CRASH": ""}).stdout
    refused = attempts.run(env=theirs)
    assert refused[:2] == (2, "") and "another key" in refused.stderr
    shutil.copytree(tmp_path / "mine", tmp_path / "theirs", dirs_exist_ok=True)
    assert attempts.finish(env=theirs) == token and attempts.notes() == ["1"]


def test_a_user_with_no_settings_folder_can_run_and_resume(attempts):
    attempts.write("tool(note)(1)\ncrash()")
    homeless = {"XDG_CONFIG_HOME": "/dev/null/none"}
    assert attempts.run(env=homeless | {"CRASH": ""}).code == -9
    attempts.finish()
    assert attempts.notes() == ["1"]


@pytest.mark.parametrize(
    "reading", ["open('amounts').read()", "subprocess.check_output(['cat', 'amounts'], text=True)"]
)
def test_a_changed_setting_does_not_rewrite_data_that_held_its_value(attempts, reading):
    (attempts.cwd / "amounts").write_text("100000 2100000")
    attempts.write(f"import subprocess\ntext = {reading}\nos.remove('amounts')\ntool(note)(1)\ncrash()\nprint(text)")
    assert attempts.run(env={"CRASH": "", "MAX_TOKENS": "100000"}).code == -9
    resumed = attempts.run(env=(raised := {"MAX_TOKENS": "128000"}))
    if "subprocess" in reading:  # A command may go by any variable.
        assert resumed.code == 75
        resumed = attempts.settle("--not-done", env=raised)
    assert resumed[:2] == (0, "100000 2100000\n")


def test_a_file_is_a_credential_only_if_that_is_what_its_name_calls_it():
    data = ["token_counts.csv", "token_counts.json", "answer_key.csv", "key_points.txt", "env_report.json"]
    credentials = [".env", ".env.local", "prod.env", "api_token.txt", "token", "tls.key", ".netrc", ".aws/config"]
    assert [name for name in data + credentials if is_credential(f"/home/me/{name}")] == credentials


READS = "text = open({!r}).read()\ntool(note)(1)\ncrash()\nprint(text)"


@pytest.mark.parametrize(
    ("name", "form"),
    [("page_token.txt", "{}"), (".env", "CURSOR_TOKEN={}"), ("token.json", '{{"access_token": "{}"}}')],
)
def test_a_credential_may_differ_only_once_it_is_declared(attempts, name, form):
    (path := attempts.cwd / name).write_text(form.format("old"))
    attempts.write(READS.format(name))
    attempts.crash()
    path.write_text(form.format("new"))
    assert "secret_files" in attempts.park()
    attempts.scripts.write(f'secret_files = ["{name}"]', "lookahead.toml")
    assert attempts.finish() == form.format("new") + "\n"


@pytest.mark.parametrize(("name", "text"), [(".aws/config", "newer"), ("api_token.txt", "old")])
def test_a_login_may_differ_and_any_credential_may_be_written_again(attempts, name, text):
    (path := attempts.cwd / name).parent.mkdir(exist_ok=True)
    path.write_text("old")
    attempts.write(READS.format(name))
    attempts.crash()
    path.write_text(text)
    assert attempts.finish() == text + "\n"


def test_data_in_a_file_named_like_a_credential_is_not_read_anew(attempts):
    (attempts.cwd / "answer_key.json").write_text("old")
    attempts.write("text = open('answer_key.json').read()\ntool(note)(1)\ncrash()\nprint(text)")
    attempts.crash()
    (attempts.cwd / "answer_key.json").write_text("new")
    assert "answer_key.json, which has changed" in attempts.park()
    assert attempts.settle("--not-done").stdout == "new\n"


IN_A_BACKUP = "tool(idempotent=True)(lambda: os.system('true'))()"
IN_A_CLEAN_UP = "try:\n    1 / 0\nexcept Exception:\n    open('settings', 'w').close()"
REMOVED = "try:\n    1 / 0\nexcept Exception:\n    os.remove('settings')"


@pytest.mark.parametrize("source", [IN_A_BACKUP, IN_A_CLEAN_UP, REMOVED])
def test_copies_of_files_are_encrypted(attempts, source):
    (attempts.cwd / "settings").write_text(secret := uuid.uuid4().hex)
    attempts.write(f"{source}\ntool(note)(1)\ncrash()")
    attempts.crash()
    assert places_of(secret, attempts.scripts.state) == []


@pytest.mark.parametrize("change", ["os.remove('large')", "open('large', 'w').close()"])
def test_a_large_file_that_the_run_has_destroyed_is_read_from_an_encrypted_copy(attempts, change):
    (attempts.cwd / "large").write_text((secret := uuid.uuid4().hex) * 70_000)
    attempts.write(f"text = open('large').read()\n{change}\ntool(note)(1)\ncrash()\nprint(len(text), text[-32:])")
    attempts.crash()
    assert places_of(secret, attempts.scripts.state) == []
    assert attempts.finish() == f"2240000 {secret}\n"


def test_the_copy_of_what_c_code_overwrites_on_replay_is_encrypted(attempts):
    attempts.write("import io\nio.FileIO('out', 'w').write(b'ours'), crash('replay'), tool(note)(1), crash()")
    attempts.crash()
    (attempts.cwd / "out").write_text(secret := uuid.uuid4().hex)
    attempts.crash("replay")
    assert (attempts.cwd / "out").read_text() == "ours" and places_of(secret, attempts.scripts.state) == []
    attempts.finish()
    assert (attempts.cwd / "out").read_text() == secret


def test_a_damaged_trail_is_refused_and_one_that_was_cut_short_is_not(attempts):
    attempts.write("for n in range(3): os.system('echo ran >> $NOTES')\ncrash()")
    attempts.crash()
    whole = (path := attempts.scripts.state / "runs/r/trail").read_bytes()
    for place in 0, 3, 5, 20, len(whole) // 2, len(whole) - 1:
        path.write_bytes(damaged := whole[:place] + bytes([whole[place] ^ 1]) + whole[place + 1 :])
        outcome = attempts.run()
        assert outcome.code == 2 and "damaged" in outcome.stderr and path.read_bytes() == damaged
    path.write_bytes(whole + whole[:30] + bytes(4096))
    attempts.finish()
    assert attempts.notes() == ["ran"] * 3
