"""Looking at an installed file is not recorded, and neither is following its path down to it."""

SCRIPT = """
import json, os
from pathlib import Path
from lookahead.core import marks

recorder, noted = marks.runtime.files.recorder, []
add_seen = recorder.add_seen
recorder.add_seen = lambda *note: noted.append(note) or add_seen(*note)
library = os.path.dirname(os.__file__)
real = Path(json.__file__).resolve()
if str(real) == json.__file__:  # Else a link is on the way, and that is recorded.
    assert real.read_bytes() and not noted, noted
for look in lambda: os.lstat(os.path.dirname(library)), lambda: os.stat(library + "/.." * 20 + os.getcwd()):
    noted.clear()
    look()
    assert noted
"""


def test_only_the_way_to_an_installed_file_goes_unrecorded(scripts):
    outcome = scripts.ahead(scripts.write(SCRIPT))
    assert outcome.code == 0, outcome.stderr
