"""A pool's job raises, and its `finally` restores a file. After the cause is mended, the resume tests the restored file in place of the edit. Exit 0.

Severity: wrong answer after an exception and a resume.
Trigger: a job in a ThreadPoolExecutor with `try: edit; ask; test; finally: restore`. The control does the job on the main thread.
Cause: only the main thread's clean-up is taken back, and files/last_words.py knows a thread's late changes only after a signal.
Fix: count what a thread changes while it handles the exception that ends the script as late too.
"""

from common import *

lab = Lab(f"""
import subprocess
from concurrent.futures import ThreadPoolExecutor
def job():
    try:
        Path("code").write_text("edited")
        ask("a")
        assert not os.environ.get("CRASH")
        return subprocess.getoutput("cat code")
    finally:
        Path("code").write_text("original")
with ThreadPoolExecutor() as pool:
    print(job() if {CONTROL} else pool.submit(job).result())
""")
need((first := lab.run(CRASH="1")).code == 1, first)
print(second := lab.run())
sys.exit(int(second.code != 75 and second.out != "edited\n"))
