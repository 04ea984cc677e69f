"""A file that the script has open to read and write is changed by its name."""

import pytest

WRITERS = {
    "popen": "subprocess.Popen(f'echo new data > {file.name}', shell=True).wait()",
    "os_popen": "(pipe := os.popen(f'echo new data > {file.name}')).read(), pipe.close()",
    "c_code": "io.FileIO(file.name, 'w').write(b'new data\\n')",
}


@pytest.mark.parametrize("is_read_first", [True, False])
@pytest.mark.parametrize("before", [b"", b"old"])
@pytest.mark.parametrize("writer", WRITERS)
def test_a_resume_reads_what_another_had_written(attempts, writer, before, is_read_first):
    read, call = "file.seek(0); data = file.read()", "tool(note)(1), crash()"
    attempts.write(f"""
        import io, subprocess, tempfile
        file = tempfile.NamedTemporaryFile(dir=".")
        file.write({before}), file.flush()
        {WRITERS[writer]}
        {read if is_read_first else call}
        {call if is_read_first else read}
        print(data)
    """)
    attempts.crash()
    assert attempts.finish() == "b'new data\\n'\n"


def test_an_open_file_may_be_replaced_before_popen_has_returned(attempts):
    (attempts.cwd / "new").write_text("data")
    attempts.write("""
        import subprocess, tempfile
        file = tempfile.NamedTemporaryFile(dir=".")
        subprocess.Popen("true", preexec_fn=lambda: os.replace("new", file.name)).wait()
        tool(note)(1), crash()
        print(subprocess.getoutput("cat " + file.name))
    """)
    attempts.crash()
    assert attempts.finish() == "data\n"


BESIDE_A_THREAD = """
import io, subprocess, tempfile, threading
from concurrent.futures import ThreadPoolExecutor
threading.Thread(target=threading.Event().wait, daemon=True).start()
in_a_job = lambda work: ThreadPoolExecutor().submit(work).result()
def opened():
    global file
    file = tempfile.NamedTemporaryFile(dir={folder!r})
    file.write({before}), file.flush()
def filled():
    {writer}
    tool(note)(1), crash()
def read():
    print(file.seek(0, 2), file.seek(0), file.read(), open(file.name).read().split()), tool(note)(2), crash(2)
"""
ORDERS = {
    "main thread": "opened(), filled(), read()",
    "a job": "in_a_job(lambda: (opened(), filled(), read()))",
    "both": "opened(), in_a_job(filled), read()",
}
READ = "9 0 b'new data\\n' ['new', 'data']\n"


@pytest.mark.parametrize("order", ORDERS)
@pytest.mark.parametrize(("folder", "before"), [(".", b""), (None, b"old")])
@pytest.mark.parametrize(
    "writer", [WRITERS["popen"], "os.system(f'echo new data > {file.name}')"], ids=["popen", "run"]
)
def test_a_change_by_name_is_kept_beside_a_thread(attempts, writer, folder, before, order):
    attempts.write(BESIDE_A_THREAD.format(writer=writer, folder=folder, before=before) + ORDERS[order])
    attempts.crash(), attempts.crash(2)
    assert attempts.finish() == attempts.finish() == READ


def test_each_change_by_name_is_shown_in_its_turn_among_the_scripts_own(attempts):
    source = """
opened()
for n in range(3):
    subprocess.Popen(f"printf {n} >> {file.name}", shell=True).wait(), tool(note)(n), crash(n)
    file.seek(0, 2), file.write(b"-"), file.flush()
print(file.seek(0), file.read())
"""
    attempts.write(BESIDE_A_THREAD.format(writer="", folder=".", before=b"") + source)
    attempts.crash(1), attempts.crash(2)
    assert attempts.finish() == "0 b'0-1-2-'\n"


def test_a_file_that_the_collector_closes_gets_what_was_in_its_buffer(attempts):
    attempts.write("""
        import gc
        cycle = [file := open("out", "w+b")]
        cycle.append(cycle), file.write(b"abc"), file.seek(0), file.read(1), file.write(b"X")
        del file, cycle
        gc.collect(), print(open("out").read())
    """)
    assert attempts.finish() == attempts.scripts.plain(attempts.path, **attempts.how()).stdout
