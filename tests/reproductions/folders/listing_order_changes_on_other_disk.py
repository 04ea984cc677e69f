"""After a move to another machine, an unchanged folder lists in another order, so answers are paired with the wrong files.

Severity: wrong answer.
Trigger: the script globs a shipped folder twice, and zips the second list with the results for the first. Under Python, a
    folder that nobody changes lists in one order. Between the two, its runner gets SIGTERM or SIGKILL. Each runner has an
    ext4 disk of its own, as on separate machines, and ext4 orders names by a hash whose seed is the disk's.
Cause: script/files/stand_ins.py `_look` answers the first listing from the record, and the second from the new disk.
    statuses.py makes a rebuilt folder's inodes and times look as they did, but not its order.
Fix: in `Statuses`, remember the order of each replayed listing in the run's folder, and give later ones in that order.
    Commands that list (`find`, `tar`, `ls -U`) see the other order too.
Needs: lookahead[cluster], PostgreSQL, etcd; root, unshare, mkfs.ext4 and loop devices.

The control stops no runner.
"""
import signal
import subprocess
import time

from common import CONTROL, LOOKAHEAD, Broken, Cluster, main, until

SCRIPT = """
    import glob

    answers = [ask(open(path).read()) for path in glob.glob("tickets/*")]
    ask("review")
    ask("summary")
    for path, answer in zip(glob.glob("tickets/*"), answers):
        act(f"{os.path.basename(path)} gets the {answer}")
"""
NAMES = "ann bob cy di ed flo gus hal".split()


def give_own_disk(cluster, runner):
    cluster.do("stop", runner)
    disk, log = cluster.folder / f"{runner}.img", cluster.folder / f"{runner}.log"
    subprocess.run(["mkfs.ext4", "-q", disk, "64M"], check=True, capture_output=True)
    line = 'mount -o loop "$0" "$1" && shift && exec "$@"'
    words = disk, cluster.folder / "runs", LOOKAHEAD, "cluster", "node", runner, "--dir", cluster.dir
    with open(log, "w") as out:
        node = subprocess.Popen(["unshare", "--mount", "sh", "-c", line, *words], stdout=out, stderr=out, env=cluster.env)
    cluster.own.append(node)
    until(lambda: "connected to" in log.read_text(), 40, f"{runner} to start")
    return node


def check():
    with Cluster() as cluster:
        nodes = {runner: give_own_disk(cluster, runner) for runner in cluster.named("runner")}
        (tickets := (script := cluster.script(SCRIPT)).parent / "tickets").mkdir()
        for name in NAMES:
            (tickets / name).write_text(name)
        if not CONTROL:
            cluster.server.hooks["run", "review"] = lambda: (
                nodes[cluster.runners_of("run")[0]].send_signal(signal.SIGTERM),
                time.sleep(2),
            )
        got = cluster.submit(script, "run")
    if got.code not in (0, 75):
        raise Broken(got.err)
    wrong = [effect for effect in got.effects if effect.split()[0] != effect.split()[-1]]
    return bool(wrong), f"expected each of 8 tickets to get its own answer, or a park; got exit {got.code} and {len(wrong)} wrong: {wrong[:2]}"


main(check)
