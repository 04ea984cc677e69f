"""Runs scripts under Python, and on a cluster whose runner is killed at each `move()`."""
import os, re, signal, sys, textwrap, threading, time
from concurrent.futures import ThreadPoolExecutor
from common import *
PRE = '''import os, sys, subprocess, shutil, tempfile, sqlite3, json, glob, time, threading, urllib.request, asyncio
from pathlib import Path
from concurrent.futures import *
from lookahead import tool
def post(p="x"): return urllib.request.urlopen(f"{sys.argv[1]}/{p}", sys.argv[2].encode()).read().decode()
def sh(c, **k):
    r = subprocess.run(c, shell=True, text=True, stdout=-1, stderr=-2, **k); return r.returncode, r.stdout
def say(c, **k): print(sh(c, **k))
def move(n): post("before"), post(f"gate{n}")
'''
def compare(folder, cases, program=LOOKAHEAD):
    gates = {f"/gate{n}": threading.Event() for n in (1, 2)}
    free, server = Server(), Server(lambda m, p, b: (p in gates and gates[p].wait(), "ok")[1])
    def plain(n):
        s = script(folder, "plain-" + n, PRE + cases[n])
        d = run(sys.executable, s, free.url, n, cwd=s.parent, timeout=30)
        return d.returncode, d.stdout, d.stderr
    with ThreadPoolExecutor(60) as pool, Cluster(folder, program=program) as c:
        def moved(n):
            try:
                d = c.ask("submit", "--wait", "--run-id", n, script(folder, "s-" + n, PRE + cases[n]), server.url, n, timeout=70)
            except subprocess.TimeoutExpired:
                return "hung", "", ""
            return d.returncode, d.stdout, d.stderr
        wanted, got = ({n: pool.submit(f, n) for n in cases} for f in (plain, moved))
        for path, gate in gates.items():
            until(lambda: all(got[n].done() or ("POST", path, n) in server.log for n in cases), 25)
            if server.count(path):
                os.killpg(c.nodes()["runner1"]["pid"], signal.SIGKILL), time.sleep(1)
                gate.set()
                if c.program != LOOKAHEAD:  # An upgrade.
                    time.sleep(2), c.do("down", "--timeout", "0")
                    c.program = LOOKAHEAD
                must(c.do("up"))
            gate.set()
        return {n: (wanted[n].result(), got[n].result()) for n in cases}
