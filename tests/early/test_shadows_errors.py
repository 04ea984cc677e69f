"""An error that only the shadow can have never reaches the script's handlers, whose prompts would quote it."""

import pytest

WORKER = """
class Worker(threading.Thread):
    def run(self):
        self.error = None
        try:
            self._target(*self._args)
        except Exception as error:
            self.error = error

class Job(threading.Thread):
    def run(self):
        self.result = 1

box = {}

@tool
def connect():
    global session
    session, box["session"] = 1, 1

def finished(thread):
    thread.start(), thread.join()
    return thread
"""
STEPS = {
    "a subclass with a target": "if error := finished(Worker(target=int, args=('1',))).error:\n        raise error",
    "a subclass that is left out": "finished(Job()).result",
    "an entry from a thread": "finished(threading.Thread(target=lambda: box.update(a=1))), box['a']",
    "an entry from a side effect": "connect(), box['session']",
    "a global from a side effect": "connect(), session",
    "an operator": "connect(), box.get('session') + 1",
    "a stand-in's attribute": "ThreadPoolExecutor().submit(int)._state",
}


@pytest.mark.parametrize("quote", ["{error}", "{traceback.format_exc()}"])
@pytest.mark.parametrize("step", STEPS)
def test_no_prompt_quotes_an_error_of_the_shadows(world, step, quote):
    source = "import traceback\nfrom concurrent.futures import ThreadPoolExecutor\n" + WORKER
    source += f"ask('first')\ntry:\n    {STEPS[step]}\nexcept Exception as error:\n    ask(f'Fix {quote}')\n"
    world.run(source)
    assert sorted(request.body for request in world.sent("/ask")) == ["first", "last"]


@pytest.mark.parametrize("raised", ["ValueError(answer)", "{'<first>': ValueError('bad')}[answer]"])
@pytest.mark.parametrize("quote", ["{error}", "{traceback.format_exc()}"])
def test_an_error_that_is_not_known_yet_is_not_made_up(world, raised, quote):
    source = f"import traceback\nanswer = ask('first')\ntry:\n    raise {raised}\n"
    world.run(source + f"except Exception as error:\n    ask(f'Fix {quote}')\n")
    assert len(world.sent("/ask")) == 3


def test_the_scripts_own_errors_still_lead_to_early_calls(world):
    world.awaits = lambda: len(world.sent("/ask")) == 4
    world.run(
        WORKER
        + """
ask("first")
connect()
try:
    box["missing"]
except KeyError:
    ask("on a miss")
if error := finished(Worker(target=int, args=("x",))).error:
    ask(f"Fix {error}")
"""
    )
    assert {"on a miss", "Fix invalid literal for int() with base 10: 'x'"} < {one.body for one in world.sent("/ask")}
