"""Tune a training job trial by trial, with the model proposing each setting from the history."""

import json
import sys
from dataclasses import asdict, dataclass, replace

from agent_tools import ask, crunch, notify, read_file, sandbox, write_file

JOB = sys.argv[1] if len(sys.argv) > 1 else "demo"
MIN_TRIALS, MAX_TRIALS, PATIENCE = 8, 12, 4


@dataclass(frozen=True)
class Config:
    batch: int = 32
    layers: int = 4
    warmup: int = 100


def trial(config: Config) -> tuple[float | None, str]:
    write_file(f"{JOB}/config.json", json.dumps(asdict(config)))
    if sandbox(f"train {JOB} --tag {config.batch}-{config.layers}-{config.warmup}")["exit_code"] != 0:
        return None, ask(f"Why did training crash?\n{read_file('sandbox.log')}", "<words 10>")
    log = read_file("sandbox.log")
    return crunch(log, 0.3) % 1000 / 1000, ask(f"Comment on this loss curve:\n{log}", "<words 10>")


def tune() -> tuple[Config, float]:
    config = best = Config()
    lowest, stale, history = float("inf"), 0, []
    for number in range(1, MAX_TRIALS + 1):
        loss, remark = trial(config)
        history.append(f"{config}: loss {loss}; {remark}")
        print(number, config, loss)
        if loss is not None and loss < lowest:
            best, lowest, stale = config, loss, 0
        else:
            stale += 1
        if number >= MIN_TRIALS and stale >= PATIENCE:
            break
        change = ask("Change one setting.\n" + "\n".join(history), '{"<pick batch layers warmup>": <int 2 200>}')
        config = replace(best, **json.loads(change))
    return best, lowest


if __name__ == "__main__":
    winner, loss = tune()
    notify("ml", f"{JOB}: {winner} reached {loss}")
    print("best:", winner, loss)
