"""Taking back the main thread's clean-up after Ctrl-C also cuts off a result that a worker appended meanwhile. It never comes again. Exit 0.

Severity: lost data after one Ctrl-C.
Trigger: the clean-up has the file open for appending while a worker finishes and appends to it. Done-callbacks of cancelled futures did that
    in 7 of 63 tries. The control waits for the worker before it opens the file.
Cause: files/stand_ins.py, `_append_counted`, adds any thread's bytes to `clean_up.appended`.
Fix: count only the main thread's.
"""

from common import *

lab = Lab(f"""
import threading
def work():
    line = ask("stop")
    with open("results", "a") as file:
        print(line, file=file)
    done.set()
done = threading.Event()
threading.Thread(target=work).start()
try:
    done.wait()
except KeyboardInterrupt:
    {CONTROL} and done.wait()
    with open("results", "a") as file:
        print("interrupted", file=file, flush=True)
        done.wait()
    raise
""")
(lab.folder / "results").touch(), lab.stop_at("stop", signal.SIGINT)
need((first := lab.run()).code == -2, first)
print(second := lab.run(), got := (lab.folder / "results").read_text().split())
sys.exit(int(got.count("stop") != 1))
