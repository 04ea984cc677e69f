"""A retry that writes a file anew gets the earlier run's lookup of that file, or the earlier output of a command that reads it. Exit 0.

Severity: wrong answer in plain use.
Trigger: the mend changes what the script writes to `code.py`, which a sandbox server lints, or adds the config that a command lacked.
    The control has the content in the request, or in the command's line.
Cause: script/heir.py sets `_has_acted` only for recorded side effects, and `bequest._command` looks only at the earlier script's files.
Fix: after a retry's own change to a file, commands and lookups that could see it inherit nothing.
"""

from common import *

lab = Lab(f"""
Path("code.py").write_text(text := os.environ["TEXT"])
call("/lint?file=code.py&" + text * {CONTROL})
assert text == "new"
""")
need((first := lab.run("--prefetch", "GET */lint", TEXT="old")).code == 1, first)
print(second := lab.retry(TEXT="new"), lab.log)
bad = second.code != 75 and len(lab.log) < 2

lab = Lab('import subprocess\nassert subprocess.getoutput("cat config; true") == "new"')
need((first := lab.run()).code == 1, first)
lab.write(
    f'import subprocess\nPath("config").write_text("new")\nprint(subprocess.getoutput("cat config; true{" new" * CONTROL}"))'
)
print(second := lab.retry())
sys.exit(int(bad or (second.code != 75 and second.out != "new\n")))
