"""`pytest --causes FILE` is for a log of which only parts are kept, as CI's is.

Each failure's report is cut to its last frames and the start of its message, and FILE gets one line of cause for it.
"""

import re

import pytest

_FRAMES, _MESSAGE = 5, 1400
_FRAME = re.compile(r"^\S+:\d+: in \S+$", re.M)
_RAISED = re.compile(r"^E {3}(.*)$", re.M)


def pytest_addoption(parser):
    parser.addoption("--causes", metavar="FILE", help="shorten each failure's report, and add its cause to this file")


def pytest_configure(config):
    if path := config.getoption("--causes"):
        config.option.tbstyle = "short"
        if not hasattr(config, "workerinput"):
            config.pluginmanager.register(Causes(path))


class Causes:
    def __init__(self, path):
        self._path = path

    @pytest.hookimpl(tryfirst=True)
    def pytest_runtest_logreport(self, report):
        if not report.failed:
            return
        text = report.longreprtext
        frames = _FRAME.findall(text)
        last_error = text[text.rfind(frames[-1]) :] if frames else text
        message = "\n".join(_RAISED.findall(last_error)) or text
        own = [frame for frame in frames if frame.startswith(report.location[0])]
        place = f"line {own[-1].split(':')[1]}" if own else report.when
        with open(self._path, "a") as causes:
            print(f"{report.nodeid} ({place}): {' '.join(message.split())}", file=causes)
        if len(message) > _MESSAGE:
            message = f"{message[: _MESSAGE // 2]}\n[...]\n{message[-_MESSAGE // 2 :]}"
        shown = dict.fromkeys([*own[-1:], *frames[-_FRAMES:]])
        report.longrepr, report.sections = "\n".join([*shown, message]), []
