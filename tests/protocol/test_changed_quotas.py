"""`lookahead cluster quota` changes what running gateways allow, and the change lasts."""

import asyncio
import subprocess
import sys

from support.waiting import until

from lookahead.cluster import layout
from lookahead.core import config
from lookahead.core.config import Quota
from lookahead.sim.client import most_at_once


async def quota(rig, *sizes):
    command = [sys.executable, "-m", "lookahead", "cluster", "quota", *sizes, "--dir", rig.folder]
    return await asyncio.to_thread(subprocess.run, command, capture_output=True, text=True)


async def limits_after_a_restart(rig):
    rig.processes["gateway1"].kill()
    rig.processes["gateway1"].wait()
    rig.start("gateway1")
    await rig.add_runner()
    return {pool["kind"]: pool["limit"] for pool in await rig.ask("quota", "model")}


async def ask_held(sim, attempts, calls, allowed):
    """Make calls that the server holds until so many are in flight, and return the most that ever were."""
    sim.script(["hold"] * allowed)
    before = sim.stats()["calls"]
    answers = [attempt.ask(sim.url, f"key{before + number}") for attempt in attempts for number in range(calls)]
    await until(lambda: sim.stats()["calls"] >= before + allowed)
    sim.release()
    await asyncio.wait_for(asyncio.gather(*answers), 60)
    return most_at_once(sim.log()[before:])


async def test_slots_grow_and_shrink_under_running_scripts(start_rig, start_sim):
    sim, rig = start_sim({"ask": 0.05}), await start_rig(2, quotas={"model": {"slots": 2}})
    attempts = [await rig.begin(at, at) for at in rig.names]
    assert await ask_held(sim, attempts, 5, 2) == 2
    for slots in 7, 3:
        changed = await quota(rig, f"model={slots}")
        assert (changed.returncode, changed.stdout) == (0, f"model={slots}\n")
        assert await ask_held(sim, attempts, 5, slots) == slots


async def test_a_new_quota_binds_running_scripts_and_is_told_to_new_ones(start_rig, start_sim):
    sim, rig = start_sim({"ask": 0.05}), await start_rig()
    attempt = await rig.begin("old")
    assert (await quota(rig, "model=2,90000itpm", "--cancellable=model")).stdout == "model=2,90000itpm (cancellable)\n"
    assert await ask_held(sim, [attempt], 6, 2) == 2
    assert Quota(*(await rig.begin("new")).assign.quotas["model"]) == Quota(2, True, None, None, 90000)


async def test_a_change_outranks_a_stale_file_and_yields_to_a_later_edit(start_rig):
    rig = await start_rig(quotas={"model": {"slots": 2}})
    stale = (file := rig.folder / "cluster.toml").read_text()
    await quota(rig, "model=600rpm")
    changed = file.read_text()
    file.write_text(stale)
    assert await limits_after_a_restart(rig) == {"slots": 2, "requests": 600}
    assert (await quota(rig)).stdout == "model=2,600rpm\n"
    layout.set_quotas(config.load(file), {"model": Quota(5)})
    assert await limits_after_a_restart(rig) == {"slots": 5}
    file.write_text(changed.replace("slots = 2", "slots = 9"))
    assert await limits_after_a_restart(rig) == {"slots": 9, "requests": 600}


async def test_a_wrong_size_changes_nothing(start_rig):
    rig = await start_rig(quotas={"model": {"slots": 2}})
    refused = await quota(rig, "search=4", "model=0")
    assert refused.returncode and "NAME=N" in refused.stderr
    assert (await quota(rig)).stdout == "model=2\n"


async def test_a_change_that_gateways_could_not_obey_never_reaches_the_store(start_rig):
    rig = await start_rig(quotas={"model": {"slots": 2}})
    for wrong, reason in {
        "model=99999999999999999999tpm": "too large",
        "model[gpt-5]=600rpm": "model[other]",
        "--cancellable=search[a,b]": "one model",
        "two\nlines=3": "cannot be printed",
        "--remove=modle": "no quota has that name",
    }.items():
        refused = await quota(rig, wrong)
        assert refused.returncode and reason in refused.stderr
    assert (await quota(rig)).stdout == "model=2\n"


async def test_a_removed_quota_lets_its_calls_go_and_can_come_back_for_other_models(start_rig, start_sim):
    sim, rig = start_sim({"ask": 0.05}), await start_rig(2, quotas={"model": {"slots": 2}})
    attempts = [await rig.begin(at, at) for at in rig.names]
    waiting = asyncio.create_task(ask_held(sim, attempts, 3, 6))
    await until(lambda: sim.stats()["calls"] >= 2)
    removed = await quota(rig, "--remove=model")
    assert (removed.returncode, removed.stdout, await waiting) == (0, "", 6)
    assert config.load(rig.folder / "cluster.toml").quotas == {}
    await quota(rig, "model[other]=3", f"model[gpt-5]={2**63 - 1}tpm", "--cancellable=model")
    assert await ask_held(sim, attempts, 5, 3) == 3
