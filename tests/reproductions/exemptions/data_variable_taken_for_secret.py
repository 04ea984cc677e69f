"""A run archives the object that $OBJECT_KEY names, and is killed. It is resumed with another value. Replay leaves the
archiving out, and the run deletes an object that was never archived, with exit code 0.

Severity: L, W.
Trigger: A variable that holds data, has KEY or TOKEN in its name, and changes before the resume. The control calls it
    OBJECT_NAME, and parks.
Cause: record/private.py, `is_named_as_secret`, and script/boundary/rotation.py, `comparable`, replace the value by its
    name anywhere in a request, even in a side effect's body and if it looks nothing like a key.
Needs: Nothing.
"""

from script_common import *

NAME = "OBJECT_NAME" if CONTROL else "OBJECT_KEY"
SCRIPT = f"""
name = os.environ["{NAME}"]
post("/archive", name)
crash_point()
post("/delete", name)
"""
side = Side("run", SCRIPT, env={NAME: "reports/january.csv"}).run().reach().crash()
side.env[NAME] = "reports/february.csv"
got = side.run().end()
if got.code not in (0, PARKED):
    broken(f"the resume failed: {got}")
lost = [one for one in got.effects if one.startswith("/delete") and one.replace("/delete", "/archive") not in got.effects]
verdict(lost, "a park, or that only what was archived is deleted", f"{got.effects} with exit code {got.code}")
