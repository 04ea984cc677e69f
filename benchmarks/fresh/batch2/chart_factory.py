"""Write, run and caption a plotting script for each metric of a monthly dashboard."""

import sys
from contextlib import contextmanager
from string import Template

from agent_tools import ask, read_file, sandbox, write_file

BOARD = sys.argv[1] if len(sys.argv) > 1 else "demo"
METRICS = ["signups", "activation", "latency", "refunds", "nps", "uptime", "margin"]
FIGURE = Template('<figure><img src="$metric.png"><figcaption>$caption</figcaption></figure>')


class PlotFailed(Exception):
    pass


@contextmanager
def section(name, failures):
    try:
        yield
    except PlotFailed as error:
        failures[name] = str(error)
        print(f"{name}: skipped")
    else:
        print(f"{name}: ok")


def run(metric, code):
    write_file(f"{BOARD}/plot_{metric}.py", code)
    outcome = sandbox(f"python {BOARD}/plot_{metric}.py")
    if outcome["exit_code"]:
        raise PlotFailed(outcome["stdout"])
    return read_file("sandbox.log")


def main():
    schema = read_file(f"{BOARD}/schema.sql")
    figures, failures = [], {}
    for metric in METRICS:
        with section(metric, failures):
            kind = ask(f"Best kind of chart for {metric}?", "<pick line=3 bar=2 histogram=1>")
            code = ask(f"Write matplotlib code for a {kind} chart of {metric}.\n{schema}", "<lines 6 10>")
            try:
                numbers = run(metric, code)
            except PlotFailed as error:
                numbers = run(metric, ask(f"Fix this, which failed with {error}:\n{code}", "<lines 6 10>"))
            figures.append(FIGURE.substitute(metric=metric, caption=ask(f"Caption {metric}: {numbers}", "<words 12>")))
    write_file(f"{BOARD}/index.html", "\n".join(figures))
    print(len(figures), "figures; failed:", sorted(failures))


main()
