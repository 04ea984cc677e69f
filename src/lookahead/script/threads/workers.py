"""Which of several workers gets a job is chance. It is recorded, and replay gives the job to the same one.

A worker may have its own name, session, account or file, and all of those can reach a call.
"""

from __future__ import annotations

from weakref import WeakValueDictionary

from lookahead.process import origin, patience
from lookahead.process.threads import get_ident
from lookahead.record import facts
from lookahead.script.patches import wrap
from lookahead.script.threads.strands import item_name
from lookahead.script.threads.waiting import sit_out

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable
    from typing import Any

    from lookahead.script.ordering.waits import Waits
    from lookahead.script.replay.steps import Steps

_PATIENCE = 10.0  # For the recorded worker to come for its job. After that, whoever is free gets it.
_LOOK_AGAIN = 0.25
_MOST_IDLE_JOBS = 200  # Between two steps of any thread. The rest are not recorded.
_MOST_IDLE_STARTS = 32  # The same, of those that begin in turn.
_STARTS = -1


class Takers:
    """A job is known by the name of its strand."""

    def __init__(self, steps: Steps, waits: Waits, threading: Any) -> None:
        self._steps, self._waits, self.changed = steps, waits, threading.Condition()
        self._has_given_up = self._has_gaps = False
        self._pools: WeakValueDictionary[int, _PoolsQueue] = WeakValueDictionary()  # By the id of their queue.

    @property
    def keeps_to_record(self) -> bool:
        return self._steps.is_resuming and not (self._has_given_up or self._steps.detached)

    def of(self, job: int | None) -> int | None:
        worker: int | None = self._steps.facts.last(facts.TAKER.of(job))
        return worker

    def note(self, job: int | None, worker: int) -> None:
        steps = self._steps
        if job is not None and not steps.detached and self.of(job) != worker:
            counts = steps.order.idle_jobs
            counts[id(self)] = count = counts.get(id(self), 0) + 1
            if count <= _MOST_IDLE_JOBS:
                steps.facts.note(facts.TAKER.of(job), worker)
        if self.keeps_to_record:
            with self.changed:
                self.changed.notify_all()

    def begin_job(self) -> None:
        """This thread has become a job that the script itself has handed out, outside any tool."""
        steps = self._steps
        if steps.detached or steps.scope.get() is not steps.root:
            return
        counts = steps.order.idle_jobs
        counts[_STARTS] = count = counts.get(_STARTS, 0) + 1
        if count <= _MOST_IDLE_STARTS or not steps.order.is_over:
            has_gaps = bool(steps.facts.all(facts.UNORDERED_STARTS))
            sit_out(steps.order.await_start(steps.strands.current(), has_gaps))
            self._waits.restart()  # That was no wait of the script's.
        elif not self._has_gaps:
            self._has_gaps = True
            steps.facts.note(facts.UNORDERED_STARTS)

    def await_own(self, worker: int, next_job: Callable[[], int | None], has_come: Callable[[], object]) -> None:
        """Waits while the next job is another worker's. Call with `changed` held."""
        last, since = None, 0.0
        while self.keeps_to_record and self.of(job := next_job()) not in (None, worker):
            if job != last or not has_come():
                last, since = job, patience.now()
            elif patience.has_run_out(since, _PATIENCE) or self._steps.order.has_given_up:
                self._has_given_up = True
            self.changed.wait(_LOOK_AGAIN)

    def await_item(self, queue: Any, block: bool, is_timed: bool) -> None:
        """A thread is about to take an item from a `queue.Queue`."""
        if self.keeps_to_record:
            strands, size = self._steps.strands, queue.qsize

            def next_job() -> int | None:
                may_come = block and not (is_timed and self._steps.order.is_over)
                return strands.next_item(queue) if may_come or size() else None

            with self.changed:
                self.await_own(strands.thread_name(), next_job, size)

    def note_item(self) -> None:
        self.note(self._steps.strands.last_item.get(), self._steps.strands.thread_name())

    def _share(self, queue: Any, name_of: Callable[[Any], int | None]) -> _PoolsQueue:
        with self.changed:
            return self._pools.setdefault(id(queue), _PoolsQueue(self, queue, name_of))

    def follow_executors(self, executors: Any) -> None:
        """A worker is known by its number in its pool."""
        strands = self._steps.strands
        strands.keep_originals(executors, "_worker")
        place = executors._worker.__code__.co_varnames.index("work_queue")

        def name_of(future: Any) -> int | None:
            return strand.name if (strand := strands.of(future)) else None

        @wrap(executors, "_worker")
        def _(work: Any, *args: Any) -> None:
            number = executors.threading.current_thread().name.rpartition("_")[2]
            if number.isdecimal() and not self._steps.detached:
                shared = self._share(args[place], lambda job: name_of(job.future))
                args = *args[:place], _WorkersEnd(shared, int(number)), *args[place + 1 :]
            work(*args)

        strands.keep_originals(executors._WorkItem, "__init__")

        @wrap(executors._WorkItem, "__init__")
        def _(initialise: Any, job: Any, future: Any, /, *args: Any) -> None:
            initialise(job, future, *args)
            if (strand := strands.of(future)) and strand.employers == ():
                strand.is_scripts_job = origin.modules() <= {"concurrent"}

        @wrap(executors._base.Future, "set_running_or_notify_cancel")
        def _(begin: Any, future: Any) -> Any:
            if (is_running := begin(future)) and (strand := strands.of(future)) and strand.is_scripts_job:
                self.begin_job()
            return is_running

        @wrap(executors.ThreadPoolExecutor, "submit")
        def _(submit: Any, pool: Any, /, *args: Any, **kwargs: Any) -> Any:
            """Replay's jobs end sooner, so the pool might never start the worker that this one needs."""
            future = submit(pool, *args, **kwargs)
            if self.keeps_to_record and (worker := self.of(name_of(future))):
                with pool._shutdown_lock:
                    while len(pool._threads) <= worker < pool._max_workers:
                        pool._adjust_thread_count()
            return future

    def follow_thread_pools(self, pools: Any) -> None:
        strands = self._steps.strands

        @wrap(pools, "worker")
        def _(work: Any, jobs: Any, *args: Any) -> None:
            if get_ident() != self._steps.main_thread and not self._steps.detached:
                jobs = _WorkersEnd(self._share(jobs, lambda job: item_name(*job[:2])), strands.thread_name())
            work(jobs, *args)


class _PoolsQueue:
    """What the workers of a pool share. Replay holds one job here, since the queue has no way to look at the next."""

    def __init__(self, takers: Takers, queue: Any, name_of: Callable[[Any], int | None]) -> None:
        self.takers, self.queue, self._name_of = takers, queue, name_of
        self._held: list[Any] = []
        self._is_fetching = False

    def get(self, worker: int, block: bool) -> Any:
        takers = self.takers
        if self._held or (takers.keeps_to_record and (block or not self.queue.empty())):
            job = self._get_own(worker, block)
        else:
            job = self.queue.get(block)
        takers.note(self._name_of(job) if job else None, worker)
        return job

    def _get_own(self, worker: int, block: bool) -> Any:
        takers, held = self.takers, self._held
        while True:
            with takers.changed:
                takers.await_own(worker, lambda: self._name_of(held[0]) if held and held[0] else None, lambda: held)
                if held:
                    takers.changed.notify_all()
                    return held.pop()
                if self._is_fetching:
                    takers.changed.wait()
                    continue
                self._is_fetching = True
            try:
                held.append(self.queue.get(block))
            finally:
                with takers.changed:
                    self._is_fetching = False
                    takers.changed.notify_all()


class _WorkersEnd:
    """What one worker is given in place of its pool's queue."""

    def __init__(self, shared: _PoolsQueue, worker: int) -> None:
        self._shared, self._worker, self.put = shared, worker, shared.queue.put

    def get(self, block: bool = True) -> Any:
        return self._shared.get(self._worker, block)

    def get_nowait(self) -> Any:
        return self.get(False)
