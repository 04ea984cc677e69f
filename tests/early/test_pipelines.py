"""Processes that the script has joined by a pipe work as under Python, also as it ends."""

import pytest
from support.waiting import wait_until

GO = "while [ ! -e go ]; do sleep 0.05; done"
SAVE = "cat > partial; mv partial archive"
UNATTENDED = {
    "a producer that has yet to write": f"""
first = subprocess.Popen(["sh", "-c", "{GO}; head -c 300000 /dev/zero"], stdout=subprocess.PIPE)
second = subprocess.Popen(["sh", "-c", "{SAVE}"], stdin=first.stdout)
first.stdout.close()
""",
    "a consumer that has yet to read": f"""
first = subprocess.Popen(["head", "-c", "300000", "/dev/zero"], stdout=subprocess.PIPE)
second = subprocess.Popen(["sh", "-c", "{GO}; {SAVE}"], stdin=first.stdout)
first.stdout.close()
""",
}


@pytest.mark.parametrize("case", UNATTENDED)
def test_a_pipeline_outlives_the_script(scripts, case):
    process = scripts.start("run", scripts.write("import subprocess" + UNATTENDED[case]))
    try:
        assert process.wait(120) == 0
    finally:
        (process.cwd / "go").touch()
    wait_until((process.cwd / "archive").exists)
    assert (process.cwd / "archive").stat().st_size == 300_000


def test_a_script_ends_though_nothing_waits_for_the_first_of_a_pipeline(scripts):
    path = scripts.write("""
        import subprocess
        first = subprocess.Popen(["echo", "a line"], stdout=subprocess.PIPE)
        second = subprocess.Popen(["grep", "line"], stdin=first.stdout, stdout=subprocess.PIPE)
        first.stdout.close()
        print(second.communicate()[0])
    """)
    assert {scripts.ahead(path).stdout for _ in range(12)} == {"b'a line\\n'\n"}
