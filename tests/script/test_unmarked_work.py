"""The value of a function with no mark is taken from a sealed worker only if that is as good as calling it."""

import gc
import os
import random
import signal
import sys
import time
import types

import pytest
from support.workers import in_a_worker, offering

from lookahead.core import stubs
from lookahead.core.messages import Adopted, Worked
from lookahead.purity import workers
from lookahead.purity.unmarked import inputs_of
from lookahead.script.adoption import Adoption
from lookahead.shadow.processes import addresses, links, seal

HAS_TRAPS = sys.version_info < (3, 12)  # Later versions cannot tell a use of an address, and save only what has none.
PRELUDE = """
import builtins, codecs, collections, dataclasses, difflib, functools, hashlib, io, json, math, os, random, re
import statistics, string, textwrap, time, typing

@dataclasses.dataclass
class Piece:
    text: object
    tags: list = dataclasses.field(default_factory=list)

@dataclasses.dataclass(frozen=True, slots=True, order=True)
class Point:
    x: object

class Pair(typing.NamedTuple):
    left: object
    right: object

class Base:
    scale = 2
    def __init__(self):
        self._notes = ["a"]
    @property
    def size(self):
        return self.scale * len(self._notes)

class Agent(Base):
    def __init__(self):
        super().__init__()
    def note(self, what):
        self._notes.append(what)

def helper(value, into=None):
    return [value, LIMITS["most"]]

SEEN, LIMITS, ROWS, AGENT = [0], {"most": 3}, [{"n": n} for n in range(3)], Agent()
COUNTS, PIECE, TEMPLATE = collections.defaultdict(int), Piece("p"), "<{}>"

def world():
    return SEEN, LIMITS, ROWS, vars(AGENT), Base.scale, COUNTS, PIECE
"""


class Link:
    def __init__(self):
        self.sent = []
        self.queue = self.send = self.sent.append

    def poll(self):
        pass


@pytest.fixture
def trial(tmp_path, monkeypatch):
    """Offers `work("some text")`, runs `change`, and compares the call and what it leaves with plain Python's."""

    def outcome(source, change, shown, link, has_seal=True):
        module = types.ModuleType("users_script")
        module.__file__, names, refusal = str(tmp_path / "users_script.py"), vars(module), ""
        with monkeypatch.context() as patch:
            patch.setitem(sys.modules, module.__name__, module)
            patch.setattr(stubs, "handler", None)
            names["patch"] = patch.setattr
            exec(compile(PRELUDE + source, module.__file__, "exec"), names)
            if link:
                *news, refusal = in_a_worker(offering(names["work"]), has_seal)
                adoption = Adoption(link, [].append)
                for message in news:
                    adoption.hear(message)
            exec(change, names)
            try:
                names["value"] = names["work"]("some text")
            except Exception as error:
                names["value"] = error
        return repr(eval(f"{shown}, world()", names)), refusal

    def run(source, change="", shown="value", has_seal=True):
        got, refusal = outcome(source, change, shown, link := Link(), has_seal)
        assert got == outcome(source, change, shown, None)[0], (source, change)
        return "adopted" if [*map(type, link.sent)] == [Adopted] else refusal or "missed"

    return run


def returning(expression):
    return expression if "def work" in expression else f"def work(t): return {expression}"


ADOPTED = {
    "re.sub('e', 'b', json.dumps([t, 1], indent=1), flags=re.I), statistics.fmean([1, 2]), math.sqrt(2)": "value",
    "difflib.SequenceMatcher(None, t, 'same test').ratio(), textwrap.wrap(t, 4), statistics.stdev([1, 2])": "value",
    "hashlib.sha256(t.encode()).hexdigest(), collections.Counter(t), sorted(t, key=str.lower)": "value",
    "random.Random(t).sample(string.digits, 3)": "value",
    "TEMPLATE.format(t), '{0[0]:>{1}}'.format(t, 3)": "value",
    "Piece(t), Point(1) < Point(2), Point(t), Pair(1, [t])._replace(left=2), repr(PIECE)": "value",
    "Agent(), AGENT.size": "vars(value[0]), type(value[0]) is Agent, value[1]",
    "ROWS[1:], AGENT, PIECE.tags": "value[0][0] is ROWS[1], value[1] is AGENT, value[2] is PIECE.tags",
    "def work(t):\n p = Piece(t)\n p.tags.append(p)\n return p": "value.tags[0] is value",
    "def work(t):\n try: return int(t)\n except KeyError: pass\n except (TypeError, ValueError): return 0": "value",
    "class Odd:\n def __reduce__(self): return int, ()\ndef work(t): return Odd()": "type(value)",
    "V = {'some'}\ndef work(t): return sorted(set(t.split()) - V)": "value",
    "work(t[1:]) + t[0] if t else ''": "value",
}


@pytest.mark.parametrize("source", ADOPTED)
def test_plain_computing_is_adopted(trial, source):
    if "Random(t)" in source and sys.version_info >= (3, 13):
        pytest.skip("to seed with a string imports a module there, so the script does that work itself")
    assert trial(returning(source), shown=ADOPTED[source]) == "adopted"


def test_nothing_is_adopted_without_a_seal(trial):
    assert "cannot seal" in trial(returning("t * 2"), has_seal=False)


CHANGED = {
    "class M:\n def __iter__(self): return iter('a')\n def keys(self): return 'a'\n def __getitem__(*_): return 2\n"
    "def work(t): return collections.Counter(M())": "collections.abc.Mapping.register(M)",
    "AGENT.size": "Base.scale = 5",
    "json.dumps([t, t])": "patch(json._default_encoder, 'item_separator', ';')",
    "math.floor(2.5)": "patch(math, 'floor', math.ceil)",
    "statistics.fmean([1, 2])": "patch(statistics, 'fsum', max)",
    "statistics.median([3, 1, 2])": "patch(builtins, 'sorted', list)",
    "string.digits": "patch(string, 'digits', 'abc')",
    "repr(Piece(t))": "Piece.__qualname__ = 'Other'",
    "Piece(t).tags": "Piece.__init__.__defaults__ = ([1],)",
    "N = [float('nan')] * 2\ndef work(t): return N.count(N[0])": "N[1] = float('nan')",
}


@pytest.mark.parametrize("source", CHANGED)
def test_it_is_computed_again_if_anything_in_its_reach_has_changed(trial, source):
    assert trial(returning(source), CHANGED[source]) == "missed"


REFUSED = {
    "'{0.__globals__[SEEN]}'.format(helper)": "reads attributes",
    "'{0:{1.gi_frame.f_lineno}}'.format(1, (c for c in t))": "reads attributes",
    "('{0.__glo' + t[:0] + 'bals__[SEEN]}').format(helper)": "not a constant",
    "('{0.__globals__[SEEN]}' if t else '').format(helper)": "not a constant" if HAS_TRAPS else "reads attributes",
    "str.format('{0.__globals__[SEEN]}', helper)": "not a constant",
    "F = str.format\ndef work(t): return F('{0.__globals__[SEEN]}', helper)": "not a constant",
    "F = '{0.__globals__[SEEN]}'.format\ndef work(t): return F(helper)": "can reach",
    "helper.__globals__['SEEN']": "attribute",
    "(c for c in t).gi_frame.f_globals['SEEN']": "attribute",
    "getattr(helper, '__globals__')['SEEN']": "can reach",
    "[random][0].random() < 2": "can reach",
    "time.time() > 0": "can reach",
    "os.environ.get('HOME')": "can reach",
    "random.Random().random() < 2": "more than compute",
    "str(AGENT) > ''": "more than compute",
    "len({AGENT})": "more than compute",
    "codecs.register_error('mine', lambda e: (str(SEEN), e.end))\n"
    "def work(t): return 'é'.encode('ascii', 'mine')": "more than compute",
    "AGENT.note(t)": "changes",
    "COUNTS[t]": "changes",
    "V = {Point(1): 2}\ndef work(t): return len(V)": "can reach a dict",
    "V = {0}\ndef work(t): V.add(1), V.remove(1)": "changes",
    "iter(t) and [float('nan')] * 2": "NaN",
    "def work(t):\n try: return int(t)\n except KeyError: return 1\n except: return 0": "swallow",
    "def work(t):\n try: return int(t)\n except Exception: return 0": "can reach",
    "def work(t):\n import os\n return os.sep": "imports",
    "class Last:\n def __del__(self): pass\ndef work(t): return bool(Last())": "can reach",
}


@pytest.mark.parametrize("source", REFUSED)
def test_what_is_not_proven_is_left_to_the_script(trial, source):
    assert REFUSED[source] in trial(returning(source), "SEEN.append(1)")


@pytest.mark.parametrize("deed", [time.time, time.process_time, os.getcwd, os.getpid, lambda: os.write(1, b"."), int])
def test_the_seal_alone_stops_whatever_is_more_than_computing(deed):
    def work(link):
        link = seal.close(link)
        links.send(link, "sealed")
        deed()
        links.send(link, "survived")

    assert [*in_a_worker(work)] == ["sealed", *["survived"] * (deed is int)]


def test_a_worker_that_the_script_has_passed_is_cancelled(tmp_path):
    names = {"__name__": "__main__", "__file__": str(tmp_path / "script.py")}
    exec("def work(t):\n while t: pass", names)
    news = in_a_worker(offering(names["work"]))
    begun = next(news)
    os.sched_setscheduler(begun.pid, os.SCHED_IDLE, os.sched_param(0))
    workers.cancel(begun.pid)
    assert [*news] == [Worked(begun.function, begun.key, begun.pid, last=True), ""]


LEAVES = "t 1 2.5 None SEEN ROWS[1] LIMITS['most'] AGENT.size PIECE PIECE.tags len(COUNTS) TEMPLATE".split()
SHAPES = """[A, B]; (A, B); {'k': A, 'j': B}; Piece(A, [B]); Pair(A, B); Point(A); helper(A); repr(A); (A if B else t)
    (A == B); TEMPLATE.format(A); [A] * 2; [x for x in (A, B) if x]; (lambda x=A: [x, x])(); sorted([A, B], key=repr)
    collections.Counter(str(A)); json.dumps(A, default=str); collections.deque([A, B], 1); f'{[SEEN]}' + str(A)
    [A][0] is [B][0]"""
DEEDS = """SEEN.append(1); AGENT.note(t); COUNTS[t]; ROWS.reverse(); LIMITS.setdefault('most', 1); PIECE.tags.clear()
    '{0.__globals__[SEEN]}'.format(helper); SEEN.append(SEEN.pop()); 1 // SEEN[0]"""
CHANGES = """SEEN[0] = 7; SEEN[0] = False; LIMITS.clear(); ROWS[1] = dict(ROWS[1]); ROWS[1]['n'] = 1.0; AGENT.scale = 9
    Base.scale = 3; PIECE.tags.append(1); COUNTS['x']; TEMPLATE = '{}!'; helper = str; PIECE.tags = SEEN; pass"""
ALIASES = """
def parts(value):
    yield value
    inside = vars(value) if type(value) is Piece else [value.x] if type(value) is Point else value
    if isinstance(inside, (list, tuple, dict, collections.deque)):
        for item in inside.values() if isinstance(inside, dict) else inside:
            yield from parts(item)

def aliases(value):
    found = [id(part) for part in parts((world(), value)) if isinstance(part, (list, dict, Piece))]
    return [found.index(one) for one in found]
"""


def generated(draw):
    """Return the source of a function, and a change that the script makes after a worker has computed it."""

    def pick(choices):
        return draw.choice(choices.replace("\n", ";").split(";")).strip()

    def grow(depth):
        if not depth:
            return pick(DEEDS) if draw.random() < 0.1 else draw.choice(LEAVES)
        shape = pick(SHAPES).replace("TEMPLATE", "@")
        return "".join(f"({grow(depth - 1)})" if c in "AB" else c for c in shape).replace("@", "TEMPLATE")

    return f"{ALIASES}\ndef work(t): return {grow(draw.randint(1, 3))}", pick(CHANGES)


@pytest.mark.parametrize("seed", range(4))
def test_generated_functions_do_as_in_plain_python(trial, seed):
    draw = random.Random(seed)
    verdicts = [trial(*generated(draw), shown="value, aliases(value)") for _ in range(20)]
    assert verdicts.count("adopted") >= 5
    assert set(verdicts) != {"adopted"}


SCRIPT = """
import collections, difflib, functools, os, statistics, sys, time
from agent_tools import ask, notify
from lookahead import tool
from lookahead.core import marks, stubs

def digest(text):
    total = 0
    for step in range(2_000_000):
        total = (total * 31 + len(text) + step) % 1_000_003
    counts = functools.reduce(max, collections.Counter(text).most_common(2)), statistics.mean([1, 2])
    return [total, counts, difflib.SequenceMatcher(None, text, "test").ratio()]

def offers():
    return [offer for offer in stubs.handler.__self__._offers.values() if offer.seconds] if stubs.handler else []

@tool(writes="nothing")
def wait_for_an_offer():
    while os.environ.get("CRASH") and not offers():
        marks.runtime.link.wait(offers, time.monotonic() + 0.05)

if marks.runtime and not marks.runtime.settings.sequential:  # On busy cores, instant answers can come before any fork.
    from lookahead.script.boundary.direct_reads import Alone
    Alone.start = lambda *_: None
    liaison, plain_wait = marks.runtime.liaison, marks.runtime.liaison._wait
    liaison._wait = lambda ready, *rest: plain_wait(lambda: liaison.shadowed and ready(), *rest)

texts = [ask(f"Topic {n}") for n in range(2)]
if sys.argv[1:]:
    wait_for_an_offer()
ask("between")
print(value := digest("text"))
notify("all", str(value))
if os.environ.get("CRASH") and not stubs.handler.__self__._passed:
    sys.stdout.flush(), os.kill(os.getpid(), 9)
print("done")
"""


@pytest.mark.skipif(not HAS_TRAPS, reason="it tests the traps of Python 3.11")
def test_a_resume_takes_what_was_adopted_from_the_record(scripts):
    path = scripts.write(SCRIPT + "print(stubs.handler and len(stubs.handler.__self__._passed), file=sys.stderr)\n")
    first = scripts.ahead(path, "wait", options=["--run-id", "r"], env={"CRASH": "1"}, timeout=280)
    again = scripts.ahead(path, "wait", options=["--run-id", "r", "--sequential"], run=first.run, cwd=first.cwd)
    assert (first.code, again.code, again.stderr) == (-9, 0, "0\n")  # It has computed no call itself.
    assert again.stdout == scripts.plain(path).stdout


@pytest.mark.parametrize(
    ("expression", "is_lasting"),
    [
        ("sorted(set(re.findall('[a-z]+', t)), key=len)", True),
        ("[Piece(t), isinstance(t, str), collections.Counter(t), statistics.mean([1, 2.0]), json.dumps(None)]", True),
        ("list({t, 'a', ROWS[0].get('kind')})", False),
        ("hash((t, None))", False),
        ("list({Piece, Point}) == [Piece, Point]", False),
        ("hash(len)", False),
        ("repr(helper)[-5:]", False),
        ("hash(AGENT.note)", False),
    ],
)
@pytest.mark.skipif(not HAS_TRAPS, reason="it tests the traps of Python 3.11")
def test_a_value_is_saved_for_a_resume_only_if_it_used_no_address(tmp_path, monkeypatch, expression, is_lasting):
    module = types.ModuleType("users_script")
    module.__file__ = str(tmp_path / "users_script.py")
    monkeypatch.setitem(sys.modules, module.__name__, module)
    exec(compile(f"{PRELUDE}\ndef work(t):\n    return {expression}", module.__file__, "exec"), vars(module))
    *_, last, refusal = in_a_worker(offering(module.work))
    assert (refusal, last.is_lasting) == ("", is_lasting)


def test_garbage_from_before_the_work_is_no_use_of_an_address():
    class Cycle:
        def __del__(self):
            hash(Cycle)

    def work(link):
        gc.disable()
        garbage = Cycle()
        garbage.me = garbage
        del garbage
        with addresses.uses_noted(types.SimpleNamespace(is_marked=False, addresses=(), classes=())) as uses:
            gc.collect()
            links.send(link, " ".join(uses))

    assert list(in_a_worker(work)) == [""]


def test_a_saved_value_is_tied_to_the_hashes_in_a_set_display():
    """None has another hash on a resume, and a display copies it unasked. Here a NaN stands in for it."""

    def work(words):
        return list({"a", "b", None} | words)

    def key_with(member):
        constants = [frozenset([member]) if type(one) is frozenset else one for one in work.__code__.co_consts]
        work.__code__ = work.__code__.replace(co_consts=tuple(constants))
        return inputs_of(work, ((),), is_marked=False).lasting_key

    one, other = float("nan"), float("nan")
    assert key_with(one) == key_with(one) != key_with(other)


SUBCLASSES = [
    ("list", "[1]", "sum(V)", "V.append(2)"),
    ("list", "", "V.append(t)", ""),
    ("dict", "a=1", "V['a']", "V['a'] = 2"),
    ("str", "'a'", "V + t", "V = Mine('b')"),
    ("float", "1", "V + 1", "V = Mine(2)"),
    ("set", "", "V.add(t)", ""),
    ("collections.Counter", "", "V.update(t)", ""),
    ("collections.deque", "", "V.append(t)", ""),
    ("ValueError", "'a'", "str(V)", "V = Mine('b')"),
    ("list", "", "Mine(t)", ""),
    ("ValueError", "", "Mine(t)", ""),
]


@pytest.mark.parametrize(("base", "content", "expression", "change"), SUBCLASSES)
def test_an_object_whose_base_holds_its_content_is_left_to_the_script(trial, base, content, expression, change):
    source = f"class Middle({base}): pass\nclass Mine(Middle): pass\nV = Mine({content})\n{returning(expression)}"
    assert "Mine" in trial(source, change, shown="value, V")


def test_an_error_of_the_scripts_own_may_be_raised_and_caught(trial):
    source = "class Bad(ValueError): pass\ndef work(t):\n try: raise Bad(t)\n except Bad as bad: return str(bad)"
    assert trial(source) == "adopted"


def test_to_pop_from_a_set_and_put_back_changes_what_it_pops_next(trial):
    source = "V = {0, 1, 2}\ndef work(t):\n V.add(one := V.pop())\n return one"
    assert "changes" in trial(source, shown="value, V.pop()")


def test_a_value_is_the_very_input_that_python_would_return(trial):
    source = "V = [str(2**70)] * 2\ndef work(t): return V[1]"
    assert trial(source, shown="value is V[1]") == "adopted"
    assert trial(source, "V[1] = str(2**70)", shown="value is V[1]") == "missed"


def test_an_error_from_a_signals_handler_is_not_lost_as_the_inputs_are_compared(monkeypatch):
    def give_up(*_):
        raise TimeoutError

    monkeypatch.setattr(stubs, "handler", None)
    monkeypatch.setattr("lookahead.script.adoption.inputs_of", lambda *_: signal.raise_signal(signal.SIGUSR1))
    adoption, before = Adoption(Link(), print), signal.signal(signal.SIGUSR1, give_up)
    try:
        adoption.hear(Worked(f"{__name__}:returning", "key", 0))
        with pytest.raises(TimeoutError):
            returning("t")
    finally:
        adoption.stop()
        signal.signal(signal.SIGUSR1, before)
