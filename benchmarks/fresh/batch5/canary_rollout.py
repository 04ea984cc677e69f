"""Roll a release out region by region, watching each canary and rolling back if it looks bad."""

import argparse
import logging
import sys
from contextlib import contextmanager

from agent_tools import ask, notify, read_file, sandbox, write_file

logging.basicConfig(stream=sys.stdout, level=logging.INFO, format="%(name)s: %(message)s")
logger = logging.getLogger("rollout")
REGIONS = ("eu-north", "eu-west", "us-east", "us-west", "ap-south", "sa-east")


class Unhealthy(RuntimeError):
    pass


@contextmanager
def change_window(release, region):
    notify("deploys", f"{release}: starting in {region}")
    try:
        yield
    except Unhealthy:
        sandbox(f"ship rollback {release} --region {region}")
        raise
    finally:
        notify("deploys", f"{release}: window closed in {region}")


def observe(release, region, percent, risks):
    shift = sandbox(f"ship traffic {release} --region {region} --percent {percent}")
    metrics = read_file(f"metrics/{release}/{region}/{percent}.txt")
    verdict = ask(
        f"Known risks: {risks}\nShift exited {shift['exit_code']}: {shift['stdout']}\n{metrics}\nIs it healthy?",
        "<pick healthy=9 degraded=1>",
    )
    if verdict != "healthy":
        raise Unhealthy(ask(f"Explain the regression at {percent}%.\n{metrics}", "<words 8>"))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("release", nargs="?", default="demo")
    parser.add_argument("--steps", type=int, nargs="+", default=[5, 25, 100])
    parser.add_argument("--max-failures", type=int, default=4)
    options = parser.parse_args()

    risks = [ask("What might go wrong?\n" + read_file(f"releases/{options.release}.md"), "<words 15>")]
    live, failed = [], []
    for region in REGIONS:
        try:
            with change_window(options.release, region):
                for percent in options.steps:
                    observe(options.release, region, percent, risks)
        except Unhealthy as problem:
            logger.error("%s rolled back: %s", region, problem)
            risks.append(str(problem))
            failed.append(region)
            if len(failed) >= options.max_failures:
                break
        else:
            logger.info("%s is live", region)
            live.append(region)
    write_file(f"releases/{options.release}.log", ask(f"Summarise: live {live}, failed {failed}, risks {risks}"))
    logger.info("%d live, %d rolled back", len(live), len(failed))


if __name__ == "__main__":
    main()
