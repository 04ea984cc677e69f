"""A side effect that uses everyday libraries is skipped on a resume, with no park and with its changes."""

SCRIPT = """
import argparse, asyncio, collections, concurrent.futures, contextlib, dataclasses, datetime, decimal, enum, functools
import io, json, logging, pathlib, random, re, shlex, sqlite3, string, subprocess, tempfile, threading, typing, uuid
import weakref
import httpx, jinja2, numpy, openai, pandas, pydantic, requests, rich.console, rich.table, tenacity, yaml
from langchain_core.messages import HumanMessage
from langchain_core.prompts import ChatPromptTemplate
from langchain_openai import ChatOpenAI

class Mood(enum.Enum):
    GLAD, SAD = 1, 2

class Plan(pydantic.BaseModel):
    steps: list[str] = []
    mood: Mood = Mood.GLAD

Point = collections.namedtuple("Point", "x tags")
logging.basicConfig(stream=sys.stdout, level=logging.INFO, format="%(message)s")
log, console, word = logging.getLogger("agent"), rich.console.Console(), re.compile(r"\\w+")
templates = jinja2.Environment(loader=jinja2.DictLoader({"a": "{{ n }}!", "b": "{{ n }}?"}))
options, pool = argparse.ArgumentParser().parse_args([]), concurrent.futures.ThreadPoolExecutor(2)
cursor = sqlite3.connect("notes.db", isolation_level=None).cursor()
cursor.execute("create table if not exists notes (n)")
frame, prompt = pandas.DataFrame({"n": [1, 2], "s": ["a", "b"]}), ChatPromptTemplate([("user", "{n}")])
numpy.random.seed(1), random.seed(1)

@functools.lru_cache
def square(n):
    return n * n

class Agent:
    def __init__(self):
        self.clients = openai.OpenAI(), httpx.Client(), requests.Session(), ChatOpenAI(model="sim")
        self.lock, self.plan, self.folder = threading.RLock(), Plan(), pathlib.Path("out")
        self.messages, self.cost, self.point = [], decimal.Decimal(0), Point(1, [])
        self.known = weakref.WeakValueDictionary()

    @functools.cached_property
    def name(self):
        return self.folder.name.upper()

    @tool
    @tenacity.retry(stop=tenacity.stop_after_attempt(2))
    def act(self, n):
        note(n)
        timer = threading.Timer(99, print)
        timer.start()
        said = subprocess.run(shlex.split(f"echo {n}"), capture_output=True, text=True).stdout
        timer.cancel()
        with self.lock, contextlib.suppress(KeyError):
            self.plan.steps += word.findall(said)
            self.plan.mood, self.when = Mood.SAD, datetime.date(2020, 1, n + 1)
            self.cost += decimal.Decimal("0.1")
        self.messages += [HumanMessage(said), *prompt.format_messages(n=n)]
        self.point.tags.append((self.name, len(self.clients), len(self.known), square(n), list(pool.map(abs, [n]))))
        log.info("%s", templates.get_template("ab"[n % 2]).render(n=n))
        console.print(yaml.safe_dump({"n": n}))
        cursor.execute("insert into notes values (?)", [n])
        frame.loc[n, "n"] = frame["n"].sum() + numpy.random.randint(9)
        options.last = frame.groupby("s").n.max().to_dict(), random.random()
        return self.plan

agent = Agent()
for n in range(4):
    print(agent.act(n) is agent.plan, flush=True)
    crash(n)
print(agent.plan, agent.when, agent.cost, agent.point, options, frame, numpy.random.rand())
print([message.content for message in agent.messages])
"""


def test_everyday_libraries_are_no_reason_to_park(attempts):
    attempts.write(SCRIPT)
    attempts.crash(2)
    resumed = attempts.finish()
    assert attempts.notes() == list("0123")
    assert resumed == attempts.scripts.plain(attempts.path, **attempts.how()).stdout
