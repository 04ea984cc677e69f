"""The search for who can end a wait is not made again for a library's task that ticks."""

import asyncio

import pytest

from lookahead.script.boundary import wakers

pytestmark = pytest.mark.quick


async def scripts_own():
    await asyncio.Event().wait()


@pytest.mark.parametrize(
    ("wait", "is_late", "searches"),
    [(asyncio.Event().wait, True, 1), (asyncio.Event().wait, False, 3), (scripts_own, True, 3)],
)
async def test_only_a_librarys_task_stays_late_at_one_place(monkeypatch, wait, is_late, searches):
    made = []
    monkeypatch.setattr(wakers, "_search", lambda *_: made.append(1) or is_late)
    task = asyncio.create_task(wait())
    await asyncio.sleep(0)
    assert [wakers.may_be_late(object(), [], None, task) for _ in range(3)] == [is_late] * 3
    assert len(made) == searches
    task.cancel()
