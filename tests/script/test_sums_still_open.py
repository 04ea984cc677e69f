"""What a resume does not compare yet."""

import pytest

from .test_order import PRELUDE, crash, env  # noqa: F401
from .test_sums import END

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError, reason="See the README's known issues.")
TEXT = "os.environ['TEXT'] + '\\n'"
UNHEARD = {  # By how they get past the first thread.
    "a write method from before it": f"write = out.write\nside_by_side(lambda: (write({TEXT}), out.flush()))",
    "text that is buffered as it starts": f"out.write({TEXT}), side_by_side(int), out.flush()",
}


@pytest.mark.parametrize("name", UNHEARD)
def test_other_text_in_an_open_file_parks(attempts, env, name):  # noqa: F811
    attempts.write(f"{PRELUDE}out = open('out', 'a')\n{UNHEARD[name]}{END}")
    crash(attempts, env | {"TEXT": "one"})
    assert attempts.run(env=env | {"TEXT": "two"}).code == 75 and attempts.notes() == []


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the main thread's account begins only at its next call")
def test_other_text_just_after_a_librarys_first_task_parks(attempts, env):  # noqa: F811
    attempts.write(f"{PRELUDE}import anyio\nanyio.run(anyio.sleep, 0), print({TEXT}, flush=True){END}")
    crash(attempts, env | {"TEXT": "one"})
    assert attempts.run(env=env | {"TEXT": "two"}).code == 75
