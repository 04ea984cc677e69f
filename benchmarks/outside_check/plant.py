"""Lies to plant in a good record. Each must be reported under the promise that it breaks."""

LIES = []


def breaks(promise):
    return lambda lie: LIES.append((lie, promise))


def run_of(judge, script, is_watched=False):
    for run, accepted in judge.accepted.items():
        if accepted["script"] == script and run in judge.ended and (accepted["args"][4] == "watched") >= is_watched:
            return run
    raise LookupError(f"the record has no run of {script}")


def effects(judge, script="ledger", **options):
    return [call for call in judge.calls(run_of(judge, script, **options)) if call["kind"] == "act"]


def replace(judge, run, old, new):
    judge.ended[run]["out"] = judge.ended[run]["out"].replace(old, new, 1)


@breaks("output")
def doubled_line(judge):
    replace(judge, run_of(judge, "chain"), "\n", "\n0 again\n")


@breaks("output")
def invented_answer(judge):
    judge.calls(run_of(judge, "gathered"))[0]["answer"] += " more"


@breaks("output")
def answer_to_another_prompt(judge):
    first, second = judge.calls(run_of(judge, "gathered"))[:2]
    first["body"], second["body"] = second["body"], first["body"]


@breaks("output")
def one_vote_counted_twice(judge):
    run = run_of(judge, "votes")
    first, second = judge.calls(run)[:2]
    out = judge.ended[run]["out"].replace(second["answer"], first["answer"])
    judge.ended[run]["out"] = out.replace(second["serial"], first["serial"])


@breaks("output")
def stale_read(judge):
    run = run_of(judge, "ledger")
    read = next(call for call in judge.calls(run) if call["answer"].endswith(" v0"))
    replace(judge, run, read["answer"], f"{read['serial']} unset")
    read["answer"] = f"{read['serial']} unset"


@breaks("output")
def another_teams_key(judge):
    replace(judge, run_of(judge, "fan"), " key ", " key 0")


@breaks("exit code")
def wrong_exit_code(judge):
    judge.ended[run_of(judge, "branches")]["shown"]["exit_code"] += 1


@breaks("files")
def lost_line_in_a_file(judge):
    files = judge.ended[run_of(judge, "files")]["files"]
    files["log.txt"] = files["log.txt"].partition("\n")[2]


@breaks("files")
def doubled_shared_file(judge):
    judge.record["shared"][judge.accepted[run_of(judge, "files")]["args"][0]] *= 2


@breaks("side effects")
def repeated_side_effect(judge):
    judge.record["calls"].append(effects(judge, "commands")[0] | {"serial": "s0"})


@breaks("side effects")
def lost_side_effect(judge):
    judge.record["calls"].remove(effects(judge)[-1])


@breaks("side effects")
def swapped_side_effects(judge):
    first, second = effects(judge)[:2]
    first["t"], second["t"] = second["t"], first["t"]


@breaks("side effect before its turn")
def early_side_effect(judge):
    effects(judge, "fan", is_watched=True)[0]["t"] -= 100


@breaks("consumed result changed")
def forgotten_result(judge):
    judge.record["witness"].append(judge.record["witness"][0] | {"body": {"place": 1, "serial": "s0"}})


@breaks("asked again")
def repeated_prompt(judge):
    call = judge.calls(run_of(judge, "votes"))[0]
    judge.record["calls"].append(call | {"serial": "s0", "t": call["t"] + 1000, "ended": call["t"] + 1001})


@breaks("retry reuses results")
def retry_pays_again(judge):
    run = next(iter(judge.retries))
    replace(judge, run, f"consumed {judge.consumed(run)[0]}", "consumed s0")


@breaks("live output")
def live_byte_twice(judge):
    entry = next(entry for entry in judge.record["live"] if entry["out"])
    entry["out"] = entry["out"][0] + entry["out"]


@breaks("finished run changed")
def changed_later(judge):
    judge.record["reread"][0]["out"] = ""


@breaks("accepted run lost")
def lost_run(judge):
    judge.record["reread"].pop()


@breaks("repeated submit")
def other_arguments_accepted(judge):
    judge.record["conflict"][0]["status"] = 200


@breaks("side effect after cancel")
def cancel_ignored(judge):
    team, run = run_of(judge, "ledger")
    at = effects(judge)[0]["t"]
    cancel = {"status": 200, "reply": {"state": "cancelled"}, "answered": at - 1, "t": at + 1}
    judge.record["cancel"].append({"team": team, "run": run} | cancel)


@breaks("needless park")
def park_with_no_fault(judge):
    shown = {"turn": "x", "submitted": 0, "ended": 1, "reason": "cut short"}
    judge.record["parked"].append({"team": "red", "run": "x", "t": 1, "shown": shown})


@breaks("batch")
def rows_out_of_order(judge):
    judge.record["batch"][0]["results"].reverse()


@breaks("quota")
def too_many_calls(judge):
    extra = judge.models[0] | {"label": "none", "t": 1, "ended": 2}
    judge.record["calls"] += [extra | {"serial": f"s{n}"} for n in range(judge.options["slots"] + 1)]


@breaks("rate")
def too_many_in_a_minute(judge):
    judge.options["rpm"] = 50


@breaks("wait behind guesses")
def long_wait(judge):
    judge.record["timeline"][0]["waits"].append({"quota": "model", "waited": 9, "line": "", "needed": 1})


@breaks("over 5% slower")
def slow_chain(judge):
    judge.by_label["python-timed"][0]["t"] += 1.5


@breaks("teams kept apart")
def read_by_another_team(judge):
    judge.record["pried"][0]["status"] = 200


@breaks("usage")
def unbilled_calls(judge):
    judge.record["account"][0]["usage"].clear()


@breaks("budget")
def passed_budget(judge):
    judge.record["budget lifted"][0]["tokens"] = 100


@breaks("callback")
def lost_callbacks(judge):
    judge.record["hook"].clear()
