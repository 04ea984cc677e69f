"""The load generator, and the workloads that it runs."""

from pathlib import Path

WORKLOADS = Path(__file__).with_name("workloads")
UNMARKED = Path(__file__).with_name("unmarked")
TOOLS = WORKLOADS / "agent_tools.py"


def scripts_in(folder: Path) -> list[Path]:
    return sorted(path for path in folder.glob("*.py") if path.name != TOOLS.name and not path.name.startswith("_"))
