"""Resumes with an edited module, and with a server for logs or metrics."""

import socket

import pytest


def crashed(attempts, source):
    attempts.write(source)
    if attempts.run(env={"CRASH": ""}).code != -9:
        pytest.fail("the first attempt was not killed")


@pytest.mark.parametrize(
    "use", ["print(value, flush=True)", "tool(note)(value)", "note(value)", "os.system(f'true {value}')"]
)
def test_an_edited_module_parks_if_the_run_had_acted_on_its_old_value(attempts, use):
    (module := attempts.cwd / "rules.py").write_text("value = 1")
    crashed(attempts, f"sys.path.insert(0, os.getcwd())\nfrom rules import value\n{use}, os.system('true'), crash()")
    module.write_text("value = 222")
    attempts.park()


@pytest.mark.parametrize("then", ["os.system('true')", "None"])
def test_a_log_server_gets_a_line_once(attempts, then):
    with socket.socket(type=socket.SOCK_DGRAM) as server:
        server.bind(("127.0.0.1", 0))
        source = f"""
            import logging.handlers
            logging.getLogger().addHandler(logging.handlers.SysLogHandler({server.getsockname()}))
            os.system("true"), logging.error("once"), {then}, crash(), os.system("true"), logging.error("end")
        """
        crashed(attempts, source)
        attempts.finish()
        assert [*iter(lambda: server.recv(99)[4:-1], b"end")] == [b"once"]


UNNOTED = pytest.mark.xfail(strict=True, raises=AssertionError, reason="only a later call shows that it was sent")


@pytest.mark.parametrize("then", ["os.system('true')", pytest.param("None", marks=UNNOTED)])
def test_replay_drops_datadogs_metrics(attempts, scripts, then):
    stand_in = "import sys\nclass DogStatsd:\n    def _report(self, name):\n        print(name, file=sys.stderr)"
    scripts.write("", "ddtrace/__init__.py"), scripts.write(stand_in, "ddtrace/vendor/dogstatsd/base.py")
    source = f"""
        from ddtrace.vendor.dogstatsd.base import DogStatsd
        DogStatsd()._report("first"), {then}, crash(), DogStatsd()._report("second")
    """
    crashed(attempts, source)
    assert attempts.run().stderr == "second\n"
