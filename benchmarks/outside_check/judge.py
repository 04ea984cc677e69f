"""Check a campaign's record against the promises. It exits with 1 if one was broken.

python judge.py FOLDER [--plant]
"""

import argparse
import base64
import bisect
import copy
import hmac
import json
import statistics
import sys
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from clients import HOOK_KEY
from oracle import Oracle
from plant import LIES

DOUBTS = ("cut short", "cut off", "another writer may have added", "is not known to be dead")


def load(folder):
    record, calls = defaultdict(list), {}
    for entry in map(json.loads, (folder / "clients.jsonl").read_text().splitlines()):
        record[entry["event"]].append(entry)
    for entry in map(json.loads, (folder / "server.jsonl").read_text().splitlines()):
        if "serial" in entry:
            calls.setdefault(entry["serial"], {}).update(entry)
        else:
            record[entry["kind"]].append(entry)
    record["calls"] = list(calls.values())
    record["shared"] = {path.stem: path.read_text() for path in (folder / "shared").iterdir()}
    return record


def name(entry):
    return entry["team"], entry["run"]


def grouped(entries, key):
    groups = defaultdict(list)
    for entry in entries:
        groups[key(entry)].append(entry)
    return groups


def most_at_once(spans):
    """The largest overlap of (start, end) pairs, and when it was."""
    now, most = 0, (0, 0)
    for moment, step in sorted([(start, 1) for start, _ in spans] + [(end, -1) for _, end in spans]):
        now += step
        most = max(most, (now, moment))
    return most


class Judge:
    def __init__(self, record, oracle):
        self.record, self.oracle, self.broken, self.counts = record, oracle, [], Counter()
        self.options = record["options"][0]
        self.accepted = {name(entry): entry for entry in record["accepted"]}
        self.ended = {name(entry): entry for entry in record["ended"]}
        self.by_serial = {call["serial"]: call for call in record["calls"]}
        self.by_label = grouped(record["calls"], lambda call: call["label"])
        self.witnesses = grouped(record["witness"], lambda entry: entry["label"])
        self.parks = grouped(record["parked"], name)
        self.retries = {(each["team"], each["of"]): each for each in record["accepted"] if "of" in each}
        self.models = [call for call in record["calls"] if call["kind"] == "model" and call["label"] != "python-timed"]

    def expect(self, condition, promise, who, detail="", at=None):
        if not condition:
            during = [f"{fault['how']} {'+'.join(fault['nodes'])}" for fault in self.faults(at, at, 8)] if at else ""
            self.broken.append((promise, f"{who}: {detail} {during}"))

    def faults(self, start, end, after=0):
        return [fault for fault in self.record["fault"] if fault["began"] <= end and start <= fault["t"] + after]

    def consumed(self, run):
        lines = [line for line in self.ended[run]["out"].splitlines() if line.startswith("consumed")]
        return lines[-1].split()[1:] if lines else []

    def calls(self, run):
        return [self.by_serial[serial] for serial in dict.fromkeys(self.consumed(run)) if serial in self.by_serial]

    def judge(self):
        runs = [run for run in self.accepted if run in self.ended]
        with ThreadPoolExecutor(6) as pool:
            plain = list(pool.map(lambda run: self.oracle.run(self.accepted[run], self.calls(run)), runs))
        for run, python in zip(runs, plain, strict=True):
            self.same_as_python(run, python)
            self.side_effects(run, python)
            self.kept_results(run)
        for check in (self.readers, self.submits, self.parking, self.batches, self.quota, self.speed, self.teams):
            check()
        self.callbacks()
        self.recovery()
        return self.broken

    def same_as_python(self, run, python):
        ended, label = self.ended[run], self.accepted[run]["args"][0]
        self.expect(ended["out"] == python["out"], "output", run, f"{ended['out']!r} for {python['out']!r}")
        self.expect(ended["shown"]["exit_code"] == python["exit_code"], "exit code", run, ended["err"][-300:])
        errors = [[line for line in each["err"].splitlines() if "Error" in line] for each in (ended, python)]
        self.expect(errors[0] == errors[1], "output", run, f"standard error has {errors}")
        self.expect(ended["files"] == python["files"], "files", run, f"{ended['files']} for {python['files']}")
        shared = self.record["shared"].get(label, "")
        self.expect(shared == python["shared"], "files", run, f"shared {shared!r} for {python['shared']!r}")

    def side_effects(self, run, python):
        label = self.accepted[run]["args"][0]
        until = self.retries[run]["began"] if run in self.retries else float("inf")
        made = [call for call in self.by_label[label] if call["kind"] == "act" and call["t"] < until]
        made.sort(key=lambda call: call["t"])
        paths = [call["path"] for call in made]
        self.expect([(call["path"], call["body"]) for call in made] == python["effects"], "side effects", run, paths)
        for call in made:
            after = call["body"]["after"].split()
            seen = [each["t"] for each in self.witnesses[label] if each["body"]["place"] == len(after)]
            self.expect(not seen or min(seen) <= call["t"], "side effect before its turn", run, call["path"])

    def kept_results(self, run):
        label, serials = self.accepted[run]["args"][0], self.consumed(run)
        if run in self.retries:
            later = (run[0], self.retries[run]["run"])
            is_reused = later not in self.ended or self.consumed(later)[: len(serials)] == serials
            self.expect(is_reused, "retry reuses results", run)
            return
        self.counts["results consumed"] += len(serials)
        self.counts["restarted runs"] += self.ended[run]["shown"]["attempts"] > 1
        taken = {}
        for each in self.witnesses[label]:
            place, serial = each["body"]["place"], each["body"]["serial"]
            self.expect(serials[place - 1 : place] == [serial], "consumed result changed", run, each["body"], each["t"])
            taken.setdefault(serial, each["t"])
        # A side effect is a witness too, in runs that are not watched.
        for call in self.by_label[label]:
            for serial in call["body"].get("after", "").split():
                taken[serial] = min(taken.get(serial, call["t"]), call["t"])
        self.counts["results witnessed"] += len(taken)
        for request, used in grouped(self.calls(run), lambda call: json.dumps([call["path"], call["body"]])).items():
            last = max(taken.get(call["serial"], float("inf")) for call in used)
            for call in self.by_label[label]:
                if call["t"] > last and json.dumps([call["path"], call["body"]]) == request:
                    promise = "asked again" if call["kind"] == "model" else "lookup asked again"
                    self.expect(False, promise, run, f"{request} {call['t'] - last:.2f} s later", call["t"])

    def readers(self):
        for entry in self.record["live"] + self.record["waited"]:
            if ended := self.ended.get(run := name(entry)):
                is_right = ended["out"].startswith(entry["out"])
                if entry.get("exit_code", 75) != 75:
                    is_right = (entry["out"], entry["exit_code"]) == (ended["out"], ended["shown"]["exit_code"])
                was_cut = any("streamed answer" in park["shown"]["reason"] for park in self.parks[run])
                is_cut_line = was_cut and ended["out"].startswith(entry["out"].rpartition("\n")[0])
                promise = "live output of a cut stream" if is_cut_line else "live output"
                self.expect(is_right, promise, run, f"{entry} for {ended['out']!r}")
                self.counts["live readers"] += 1
        for entry in self.record["reread"]:
            if ended := self.ended.get(run := name(entry)):
                is_same = all(entry[key] == ended[key] for key in ("out", "err", "files", "shown"))
                self.expect(is_same, "finished run changed", run, f"{entry} for {ended}")

    def submits(self):
        reread = {name(entry) for entry in self.record["reread"]}
        for run, accepted in self.accepted.items():
            self.expect(run in self.ended and run in reread, "accepted run lost", run)
            self.expect(accepted.get("repeat", run[1]) == run[1], "repeated submit", run, "another retry")
        for entry in self.record["conflict"]:
            self.expect(entry["status"] == 409, "repeated submit", name(entry), entry["status"])
        for entry in self.record["again"]:
            self.expect(entry["shown"] == self.ended[name(entry)]["shown"], "repeated submit", name(entry), entry)
        for entry in self.record["cancel"]:
            if entry["status"] == 200 and entry["reply"]["state"] == "cancelled":
                self.counts["cancels"] += 1
                for call in self.by_label[self.accepted[name(entry)]["args"][0]]:
                    late = call["t"] - entry["answered"]
                    is_late = call["kind"] == "act" and late > 0.5 and call["t"] < entry["t"]
                    self.expect(not is_late, "side effect after cancel", name(entry), f"{late:.2f} s", call["t"])

    def parking(self):
        cancelled = {name(entry) for entry in self.record["cancel"]}
        for run, parks in self.parks.items():
            for park in {park["shown"]["turn"]: park for park in parks}.values():
                shown = park["shown"]
                self.counts["parks"] += 1
                has_cause = run in cancelled or self.faults(shown["submitted"], park["t"], 8)
                is_in_doubt = any(words in shown["reason"] for words in DOUBTS)
                self.expect(has_cause and is_in_doubt, "needless park", run, shown["reason"], shown["ended"])
        for entry in self.record["stopped"]:
            self.expect(False, "run stopped", name(entry), entry["shown"], entry["t"])

    def batches(self):
        for batch in self.record["batch"]:
            runs = [(batch["team"], row["run"]) for row in batch["results"]]
            self.counts["rows"] += len(runs)
            self.expect([row["input"] for row in batch["results"]] == batch["rows"], "batch", runs[0], "order")
            for run, row in zip(runs, batch["results"], strict=True):
                ended = self.ended.get(run)
                is_same = ended and (row["stdout"], row["exit_code"]) == (ended["out"], ended["shown"]["exit_code"])
                self.expect(is_same, "batch", run, "its result differs from its run's")
            times = [[call["t"] for call in self.calls(run)] for run in runs if run in self.ended]
            most, when = most_at_once([(min(each), max(each)) for each in times if each])
            has_parked = any(self.parks.get(run) for run in runs)
            self.expect(most <= batch["max_live"] or has_parked, "batch", runs[0], f"{most} rows at once", when)

    def quota(self):
        most, when = most_at_once([(call["t"], call.get("ended", call["t"] + call["seconds"])) for call in self.models])
        self.counts["most calls at once"] = most
        self.expect(most <= self.options["slots"], "quota", "model", f"{most} at once", when)
        times = sorted(call["t"] for call in self.models)
        most, when = max((bisect.bisect(times, start + 60) - n, start) for n, start in enumerate(times))
        self.counts["most calls in a minute"] = most
        self.expect(most <= (self.options["rpm"] or most), "rate", "model", f"{most} in a minute", when)
        for entry in self.record["timeline"]:
            for span in entry["waits"]:
                promise = "wait behind guesses" if span["quota"] else "wait behind guesses, for no slot"
                detail = f"{span['waited']:.2f} s at {span['line']}"
                self.expect(span["waited"] <= 0.1, promise, name(entry), detail, span["needed"] or span["started"])

    def speed(self):
        def span(calls):
            return max(call["ended"] for call in calls) - min(call["t"] for call in calls)

        python, gains = span(self.by_label["python-timed"]), []
        for run, accepted in self.accepted.items():
            calls = self.calls(run) if run in self.ended else []
            if not calls or self.faults(accepted["began"], self.ended[run]["t"], 8):
                continue
            if accepted["args"][0].endswith("timed"):
                self.counts["timed chains"] += 1
                ratio, whole = span(calls) / python, self.ended[run]["shown"]["ended"] - accepted["began"]
                self.counts["slowest chain"] = max(self.counts["slowest chain"], round(ratio, 3))
                whole = round(whole / self.record["python"][0]["seconds"], 3)
                self.counts["slowest chain from its submit"] = max(self.counts["slowest chain from its submit"], whole)
                self.expect(ratio <= 1.05, "over 5% slower", run, f"{ratio:.3f}")
            elif accepted["script"] in ("fan", "votes") and accepted["way"] != "cancelled" and run[0] != "thin":
                gains.append(sum(call["seconds"] for call in calls) / span(calls))
        self.counts["calm fans and votes"] = len(gains)
        self.counts["their median speedup"] = round(statistics.median(gains or [0]), 2)

    def teams(self):
        for entry in self.record["pried"]:
            self.expect(entry["status"] == 404, "teams kept apart", name(entry), entry["status"])
        for entry in self.record["account"]:
            if (team := entry["team"]) != "operator":
                is_own = all(label.startswith(team) for label in entry["listed"])
                self.expect(is_own and {row["team"] for row in entry["usage"]} <= {team}, "teams kept apart", team)
                billed = sum(row["calls"] for row in entry["usage"])
                served = sum(call["label"].startswith(team) for call in self.models)
                self.counts[f"usage of {team}"] = f"{billed} of {served}"
                self.expect(abs(billed - served) <= 0.05 * served, "usage", team, f"{billed} of {served} calls")
        for lifted in self.record["budget lifted"]:
            spent = 20 * sum(
                call["label"].startswith(lifted["team"]) for call in self.models if call["t"] < lifted["t"]
            )
            self.counts["budget"] = f"{spent} of {lifted['tokens']}"
            self.expect(spent <= lifted["tokens"] + 3 * 20, "budget", lifted["team"], spent)

    def callbacks(self):
        hooks = grouped(self.record["hook"], lambda entry: entry["label"])
        for hook in self.record["hook"]:
            headers = hook["headers"]
            signed = f"{headers['webhook-id']}.{headers['webhook-timestamp']}.{hook['text']}".encode()
            signature = "v1," + base64.b64encode(hmac.digest(HOOK_KEY, signed, "sha256")).decode()
            self.expect(signature in headers["webhook-signature"].split(), "callback", hook["label"], "signature")
        for run, accepted in self.accepted.items():
            if accepted.get("has_callback") and run in self.ended:
                self.counts["callbacks"] += 1
                told = [
                    (hook["body"]["data"]["state"], hook["body"]["data"]["exit_code"])
                    for hook in hooks[accepted["args"][0]]
                ]
                self.expect(("finished", self.ended[run]["shown"]["exit_code"]) in told, "callback", run, told)

    def recovery(self):
        for entry in self.record["fault"] + self.record["drained"]:
            self.expect(not entry["unready"], "recovery", entry["event"], entry)
        for entry in self.record["exited by itself"] + self.record["client failed"] + self.record["command failed"]:
            self.expect(False, entry["event"], "", entry, entry["t"])
        self.counts["runs"], self.counts["faults"] = len(self.accepted), len(self.record["fault"])
        self.counts["side effects"] = sum(call["kind"] == "act" for call in self.record["calls"])
        self.counts["model calls"], self.counts["retries"] = len(self.models), len(self.retries)
        self.counts["repeated submits"], self.counts["pries"] = len(self.record["again"]), len(self.record["pried"])
        self.counts["seconds to drain"] = round(self.record["drained"][0]["t"] - self.record["budget lifted"][0]["t"])


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--port", type=int, default=24099, help="for the oracle's server")
    parser.add_argument("--plant", action="store_true", help="also plant each lie in the record, and look for it")
    options = parser.parse_args()
    record, oracle = load(options.folder), Oracle(options.port)
    judge = Judge(record, oracle)
    broken = judge.judge()
    for promise, detail in sorted(broken):
        print(f"{promise}: {detail}")
    print(json.dumps(judge.counts), json.dumps(Counter(promise for promise, _ in broken)), sep="\n")
    missed = []
    for lie, promise in LIES if options.plant else []:
        forged = copy.deepcopy(record)
        lie(Judge(forged, oracle))
        found = {each for each, _ in set(Judge(forged, oracle).judge()) - set(broken)}
        missed += [lie.__name__] * (promise not in found)
    if options.plant:
        print(f"Caught {len(LIES) - len(missed)} of {len(LIES)} lies.", *missed)
    sys.exit(bool(broken or missed))


if __name__ == "__main__":
    main()
