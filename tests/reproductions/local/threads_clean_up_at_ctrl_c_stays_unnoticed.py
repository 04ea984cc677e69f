"""A resume after Ctrl-C ends with 0, though the results that the run had written are gone: a thread had removed them as the script stopped.

Severity: lost data after one Ctrl-C.
Trigger: `except BaseException: await asyncio.to_thread(shutil.rmtree, "out"); raise`. The control removes them on the main thread.
Cause: a thread's clean-up is not taken back, and files/accounts.py lets replay pass its removals by.
Fix: park if replay ends without coming to a removal.
"""

from common import *

lab = Lab(f"""
import asyncio, httpx, shutil
async def main():
    try:
        async with httpx.AsyncClient() as client:
            for prompt in "stop", "more":
                await client.post(os.environ["BASE"] + "/v1/chat/completions", json={{"model": "m", "messages": [{{"role": "user", "content": prompt}}]}})
    except BaseException:
        shutil.rmtree("out") if {CONTROL} else await asyncio.to_thread(shutil.rmtree, "out")
        raise
os.mkdir("out"), Path("out/a").write_text("result")
asyncio.run(main())
""")
lab.stop_at("stop", signal.SIGINT)
need((first := lab.run("--sequential")).code == -2, first)
print(second := lab.run("--sequential"), is_there := (lab.folder / "out/a").exists())
sys.exit(int(second.code != 75 and not is_there))
