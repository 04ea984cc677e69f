"""After a cut stream is settled as not done, a file gets the start of the first answer and the END of the second. The run exits with 0.

Severity: lost data and a wrong answer. The file holds a text that no model gave, and the start of the real answer is never written.
Trigger: a script opens a shared file for appending, and then writes a stream's words to it as they come. Its gateway is killed in mid-stream,
    the run parks, and it is settled with `--not-done`, as the message says. `logging` to a file does the same. The control has the same kill
    and settlement, but opens the file for each word, and parks again.
Cause: script/files/withdrawn.py, `as_clean_up`, takes back only appends through files that were opened after the stream began. For one
    that was open before, it neither takes them back nor parks. Their notes stay, so replay takes the new answer's first writes for those
    and drops them, and `forgive_strand` (boundary/repeats.py) has turned off the comparison. From reading.
Fix: note each open file's size at the withdrawn point, and take back from there, or park. Writes of a step that is made again are always new.
Needs: root, iproute2, curl, lookahead[cluster]. About 40 s.
"""
from common import CONTROL, HarnessError, conclude, until

SCRIPT = '''
with open(sys.argv[3], "a") as file:
    for word in stream(f"{RUN} write ~7~"):
        print(word.strip(), file=file, flush=True)
'''
EACH_TIME = '''
for word in stream(f"{RUN} write ~7~"):
    with open(sys.argv[3], "a") as file:
        print(word.strip(), file=file)
'''


def test(cluster):
    path = cluster.folder / "shared/answer.txt"
    cluster.submit("a", cluster.script("write", EACH_TIME if CONTROL else SCRIPT), path)
    until(lambda: path.exists() and len(path.read_text().split()) >= 4, 60, "half of the answer")
    cluster.machines[sender := cluster.sender("model", "a write")].kill(), cluster.start(sender)
    if cluster.client.wait("a").code == 75 and cluster.do("settle", "a", "--not-done").returncode:
        raise HarnessError("the settlement was refused")
    code, answers, text = cluster.client.wait("a").code, [each["answer"] for each in cluster.requests("model")], " ".join(path.read_text().split())
    return code != 75 and text != answers[-1], f"expected the last of {answers} in the file, or a park; got {text!r} and exit code {code}"


conclude(test)
