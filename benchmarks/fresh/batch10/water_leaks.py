"""Weekly leak sweep: find districts whose night flow has jumped, rule out known causes, and book the crews."""

import random
import sys

import pandas as pd
from agent_tools import ask, notify, read_file, search, write_file

DISTRICTS = [
    "Ashby", "Brook End", "Castlegate", "Dunmore", "Eastfield", "Fenwick", "Glebe", "Holt",
    "Ivybridge", "Jubilee", "Kiln Lane", "Longmead", "Millside", "Northway", "Orchard", "Priory",
]  # fmt: skip
CREW_HOURS = 30


def load_flows(region):
    # Sample telemetry: 28 nights of minimum flow in cubic metres an hour.
    rng = random.Random(region)
    bursts = set(rng.sample(DISTRICTS, 11))
    rows = []
    for number, district in enumerate(DISTRICTS):
        base = rng.uniform(6, 20)
        jump = rng.uniform(3, 9) if district in bursts else 0
        for night in range(28):
            flow = rng.gauss(base, 0.4) + (jump if night >= 21 else 0)
            rows.append((district, ("north", "south", "west")[number % 3], night, flow))
    return pd.DataFrame(rows, columns=["district", "depot", "night", "flow"])


def find_jumps(flows):
    flows = flows.assign(period=flows["night"].ge(21).map({True: "recent", False: "baseline"}))
    table = flows.pivot_table(index=["district", "depot"], columns="period", values="flow", aggfunc="median")
    table["excess"] = table["recent"] - table["baseline"]
    return table.query("excess > 2").round(1).reset_index().rename_axis(columns=None)


def local_events(region, district):
    hits = search(f"{region} {district} night works, hydrant use or new industrial customer", k=4)
    return " / ".join(hit["snippet"] for hit in hits if hit["score"] > 0.4) or "nothing found"


def diagnose(row):
    answer = ask(
        f"Night flow in {row['district']} rose from {row['baseline']} to {row['recent']} m3/h.\n"
        f"Pipes and meters: {row['assets']}\nLocal events: {row['events']}\nGive the likely cause and why.",
        "<pick leak=7 meter=1 demand=2>|<words 18>",
    )
    cause, reason = answer.split("|")
    return pd.Series({"cause": cause, "reason": reason})


def main():
    region = sys.argv[1] if len(sys.argv) > 1 else "upper-vale"
    df = find_jumps(load_flows(region))
    df["assets"] = df["district"].map(lambda name: read_file(f"{region}/assets/{name}.txt"))
    df["events"] = [local_events(region, name) for name in df["district"]]
    df = df.join(df.apply(diagnose, axis=1))
    print(df[["district", "depot", "baseline", "recent", "cause"]].to_string(index=False))

    for name in df.loc[df["cause"] == "meter", "district"]:
        notify("metering", f"Check the inlet meter at {name}")

    leaks = df[df["cause"] == "leak"].copy()
    if leaks.empty:
        print("No leaks this week.")
        return
    for index, row in leaks.iterrows():
        hours = ask(f"How many crew hours to locate this leak?\n{row['reason']}\n{row['assets']}", "<int 3 9>")
        leaks.loc[index, "hours"] = int(hours)
    leaks["payoff"] = leaks["excess"] / leaks["hours"]
    leaks = leaks.sort_values(["payoff", "district"], ascending=[False, True])
    booked = leaks[leaks["hours"].cumsum() <= CREW_HOURS]

    for depot, jobs in booked.groupby("depot"):
        sheet = jobs[["district", "excess", "hours", "reason"]].to_csv(index=False)
        briefing = ask(f"Write the Monday briefing for the {depot} depot.\n{sheet}", "<words 30>")
        write_file(f"{region}/briefings/{depot}.txt", briefing)
        print(f"\n{depot}: {', '.join(jobs['district'])}\n{briefing}")
    print(f"\nBooked {len(booked)} of {len(leaks)} leaks, losing {booked['excess'].sum() * 24:.0f} m3 a day")


if __name__ == "__main__":
    main()
