"""Port warehouse models to a new SQL dialect in dependency order, then compile them."""

import graphlib
import sys
from dataclasses import dataclass

from agent_tools import ask, read_file, sandbox, write_file

DEPENDS_ON = {
    "stg_orders": [],
    "stg_customers": [],
    "stg_products": [],
    "stg_payments": [],
    "stg_sessions": [],
    "stg_returns": [],
    "stg_campaigns": [],
    "stg_stock": [],
    "order_lines": ["stg_orders", "stg_products"],
    "customer_value": ["stg_customers", "stg_payments"],
    "attribution": ["stg_sessions", "stg_campaigns"],
    "stock_cover": ["stg_stock", "stg_products"],
    "net_revenue": ["order_lines", "stg_returns"],
    "campaign_return": ["attribution", "customer_value"],
}


class PortError(Exception):
    pass


@dataclass(slots=True)
class Ported:
    sql: str
    columns: str
    caveat: str


def port(project, name, done):
    missing = [upstream for upstream in DEPENDS_ON[name] if upstream not in done]
    if missing:
        raise PortError(f"waits for {', '.join(missing)}")
    original = read_file(f"{project}/redshift/{name}.sql")
    inputs = "\n".join(f"{upstream}: {done[upstream].columns}" for upstream in DEPENDS_ON[name])
    sql = ask(f"Port this model to BigQuery.\nInputs:\n{inputs}\n\n{original}", "<lines 5 9>")
    if ask(f"Do these return the same rows?\n\n{original}\n\n{sql}", "<pick same=19 different=1>") != "same":
        raise PortError("the port changes the result")
    return Ported(
        sql=sql,
        columns=ask(f"List the output columns and their types.\n\n{sql}", "<words 8>"),
        caveat=ask(f"Any time zone or rounding trap in porting this?\n\n{original}", "<words 8>"),
    )


def main():
    project = sys.argv[1] if len(sys.argv) > 1 else "analytics"
    done, failed = {}, {}
    for name in graphlib.TopologicalSorter(DEPENDS_ON).static_order():
        try:
            done[name] = port(project, name, done)
        except PortError as error:
            failed[name] = str(error)
        else:
            write_file(f"{project}/bigquery/{name}.sql", f"-- {done[name].caveat}\n{done[name].sql}")
            print(f"ported {name}: {done[name].columns[:35]}")

    compiled = sandbox(f"dbt compile --project-dir {project}/bigquery --select {' '.join(done)}")
    if compiled["exit_code"]:
        print("compile failed:", ask(f"Explain this dbt error.\n{compiled['stdout']}", "<words 15>"))
    for name, reason in failed.items():
        print(f"by hand: {name} ({reason})")
    print(f"{len(done)} of {len(DEPENDS_ON)} ported")


if __name__ == "__main__":
    main()
