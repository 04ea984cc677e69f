"""A file that holds the script's process id."""


def test_one_that_a_clean_up_had_removed_gets_the_new_id(attempts):
    attempts.write("""
        import atexit
        from pathlib import Path
        signal.signal(signal.SIGINT, signal.default_int_handler)
        Path("pid").write_text(str(os.getpid()))
        atexit.register(os.remove, "pid")
        for step in "12":
            tool(note)(step)
            if os.environ.get("STOP") == step:
                signal.raise_signal(signal.SIGINT)
        print(Path("pid").read_text() == str(os.getpid()))
    """)
    for step in "12":
        assert attempts.run(env={"STOP": step}).code == -2
        for number in range(20):  # These take the inode that has been freed.
            (attempts.cwd / f"other-{step}-{number}").touch()
    assert attempts.finish() == "True\n"
