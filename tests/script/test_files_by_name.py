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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="See the README's known issues.")
def test_a_change_by_name_is_kept_beside_a_thread(attempts):
    attempts.write(f"""
        import subprocess, tempfile, threading
        threading.Thread(target=threading.Event().wait, daemon=True).start()
        file = tempfile.NamedTemporaryFile(dir=".")
        {WRITERS["popen"]}
        tool(note)(1), crash()
        print(file.read())
    """)
    attempts.crash()
    outcome = attempts.run()
    assert outcome.code == 75 or outcome.stdout == "b'new data\\n'\n"
