"""What the agent can do while it looks into a cloud bill."""

import agent_tools

REGISTRY = {}


class ActionFailed(Exception):
    pass


def action(function):
    REGISTRY[function.__name__] = function
    return function


@action
def metrics(account, target):
    """Fetch a resource's utilisation."""
    result = agent_tools.sandbox(f"cloud metrics --account {account} {target}")
    if result["exit_code"]:
        raise ActionFailed(result["stdout"])
    return result["stdout"]


@action
def config(account, target):
    """Read a resource's Terraform."""
    return agent_tools.read_file(f"{account}/infra/{target}.tf")[:300]


@action
def prices(account, target):
    """Look up cheaper options."""
    return " / ".join(hit["title"] for hit in agent_tools.search(f"pricing {target}", k=3))


def describe():
    return "\n".join(f"{name}: {function.__doc__}" for name, function in REGISTRY.items())
