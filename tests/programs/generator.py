"""Seeded programs that use the witness's tools amid ordinary Python. Every value is a text, so none mistypes."""

import random

HEADER = """\
import contextlib
import sys
import time

import witness
from witness import Rejected, ask, insist, local, notify, publish, read_file, write_file
{client}

class Memory:
    made = 0

    def __init__(self):
        self.items, self.last = [], "nothing"

    def add(self, item):
        Memory.made += 1
        self.items.append(item)
        self.last = item
        return f"{{len(self.items)}} of {{Memory.made}}"

    @property
    def opinion(self):
        return ask(f"opinion {{self.last}}")


@contextlib.contextmanager
def section(name):
    log.append(f"enter {{name}}")
    try:
        yield ask(f"open {{name}}")
    finally:
        notify(f"close {{name}} {{len(log)}}")


def tree(topic, depth):
    if depth == 0 or ask(f"leaf {{topic}}", "<pick yes no>") == "yes":
        return ask(f"answer {{topic}}")
    return ask("join " + " ".join(tree(f"{{topic}}.{{n}}", depth - 1) for n in range(2)))


a, b, c = "a", "b", "c"
log, table, memory = ["start"], {{}}, Memory()
alias = log
"""
HTTPX = """
import httpx

client = httpx.Client(base_url=witness.URL, headers={"Authorization": f"Bearer {witness.RUN}"}, trust_env=False)


def send(path, body):
    reply = client.post(path, json=body, timeout=600)
    return reply.status_code, reply.content


witness.send = send
"""
NAMES = ("a", "b", "c")
PATHS = ("notes", "notes/a", "plan")


def program(seed):
    return _Writer(random.Random(seed)).program()


def _indent(lines):
    return [f"    {line}" for line in lines]


class _Writer:
    def __init__(self, rng):
        self.rng, self.sites = rng, 0
        self.functions, self.generators = [], []

    def program(self):
        lines = [HEADER.format(client=HTTPX if self.rng.random() < 0.3 else "")]
        for number in range(self.rng.randint(1, 2)):
            body = ["global a, b, c", *self.block(1, {"function"}, ["x"]), f"return {self.text(['x'])}"]
            lines += [f"def function{number}(x):", *_indent(body)]
            self.functions.append(f"function{number}")
        body = [*self.block(0, {"generator"}, ["x", "n"]), f"yield {self.call(['x', 'n'])}"]
        loop = ["for n in range(3):", *_indent(body)]
        cleanup = ["finally:", "    log.append('closed')"]
        lines += ["def stream(x):", "    global a, b, c", *_indent(["try:", *_indent(loop), *cleanup])]
        self.generators.append("stream")
        for _ in range(self.rng.randint(5, 8)):
            lines += self.statement(2, set(), [])
            if self.rng.random() < 0.4:
                lines.append(f"a = ask('once {self.site()} ' + {self.text([])}, once=True)")
        lines += ["notify(f'end {a} {len(log)}')", "print(a, b, c, log, table, memory.items)"]
        lines.append(self.rng.choice(["", "sys.exit(len(log) % 5)", "insist(a)"]))
        return "\n".join(lines) + "\n"

    def site(self):
        self.sites += 1
        return self.sites

    def choose(self, *options):
        return self.rng.choice(options)()

    def text(self, scope):
        """An expression with no call in it."""
        name = self.rng.choice([*NAMES, *scope, *scope])
        return self.choose(
            lambda: f"'k{self.rng.randrange(2)}'",
            lambda: f"'k{self.rng.randrange(2)}'",
            lambda: f"str({name})",
            lambda: f"str({name})[:9].upper()",
            lambda: f"('%s-%d' % (str({name})[-6:], len(log)))",
            lambda: "alias[-1][:30]",
            lambda: "memory.last",
            lambda: f"table.get('k{self.rng.randrange(2)}', 'unset')",
            lambda: "'/'.join(sorted({a[:4], b[:4], c[:4]}))",
        )

    def call(self, scope):
        text = self.text(scope)
        return self.choose(
            lambda: f"ask({text})",
            lambda: f"ask('same {self.rng.randrange(2)}')",
            lambda: f"ask('site {self.site()} ' + {text})",
            lambda: f"ask(ask({text}).split()[0])",
            lambda: f"ask({text} + local())",
            lambda: f"max(ask('vote') for _ in range({self.rng.randint(2, 4)}))",
            lambda: f"' '.join([ask(f'item {{n}}')[:5] for n in range({self.rng.randint(1, 3)})])",
            lambda: f"sorted('xyz', key=lambda item: ask(item + {text}))[0]",
            lambda: f"read_file({self.rng.choice(PATHS)!r})[:40]",
            lambda: f"ask(read_file({self.rng.choice(PATHS)!r})[:40])",
            lambda: f"(ask({text}) if {self.condition(scope)} else {self.text(scope)})",
            lambda: "memory.opinion",
            lambda: f"tree({text}, 2)",
            lambda: f"{self.rng.choice(self.functions)}({text})" if self.functions else f"ask({text})",
        )

    def condition(self, scope):
        yes = self.rng.choice([1, 5, 9])
        guess = f"ask('if ' + {self.text(scope)}, '<pick yes={yes} no={10 - yes}>') == 'yes'"
        return self.choose(
            lambda: guess,
            lambda: guess,
            lambda: f"{self.text(scope)}[-1:] < '8'",
            lambda: f"len(log) % 2 or {guess}",
            lambda: "any(ask('any', '<int 0 3>') == '0' for _ in range(3))",
        )

    def block(self, depth, within, scope):
        return [line for _ in range(self.rng.randint(1, 2)) for line in self.statement(depth, within, scope)]

    def statement(self, depth, within, scope):
        if depth and self.rng.random() < 0.6:
            return self.compound(depth - 1, within, scope)
        name, text, path = self.rng.choice(NAMES), self.text(scope), repr(self.rng.choice(PATHS))
        leave = ["break", "continue"] * ("loop" in within) + [f"return {text}"] * ("function" in within)
        leave += [f"raise KeyError({text})"] * ("try" in within)
        return self.choose(
            lambda: [f"{name} = {self.call(scope)}"],
            lambda: [f"{name} = {self.call(scope)}"],
            lambda: [f"a, b = b, {self.call(scope)}"],
            lambda: [f"log.append({self.call(scope)})"],
            lambda: [f"table['k{self.rng.randrange(2)}'] = {self.call(scope)}"],
            lambda: [f"{name} = memory.add({self.call(scope)})"],
            lambda: [f"print({self.site()}, {self.call(scope)}, flush={self.rng.random() < 0.5})"],
            lambda: [f"write_file({path}, {text})"],
            lambda: [f"write_file({path}, {self.call(scope)})", f"{name} = ask(read_file({path}))"],
            lambda: [f"notify({text})"],
            lambda: [f"publish({path}, {text})"],
            lambda: ["time.sleep(0.01)", f"{name} = ask('poll')"],
            lambda: ["alias.reverse()"],
            lambda: [f"{name} = insist({text})" if "try" in within else f"{name} = {text}"],
            lambda: [f"if {self.condition(scope)}:", f"    {self.rng.choice(leave or ['log.append(a)'])}"],
        )

    def compound(self, depth, within, scope):
        item, name = f"i{self.site()}", self.rng.choice(NAMES)

        def block(*more, names=()):
            return _indent(self.block(depth, within | set(more), [*scope, *names]))

        def loop(source):
            ending = ["else:", *block()] if self.rng.random() < 0.2 else []
            return [f"for {item} in {source}:", *block("loop", names=[item]), *ending]

        def attempt():
            body = [f"    {name} = insist({self.text(scope)})", *block("try")]
            handler = ["except (Rejected, KeyError) as error:", "    log.append(repr(error)[:40])", *block()]
            cleanup = ["finally:", *_indent(self.block(0, set(), scope))] if self.rng.random() < 0.4 else []
            return ["try:", *body, *handler, *cleanup]

        def retry():
            head = [f"{item} = 0", f"while {item} < 3 and ({self.condition(scope)}):", f"    {item} += 1"]
            return [*head, *block("loop", names=[item])]

        def match():
            head = f"match ask({self.text(scope)}, '<pick red green blue>'):"
            return [head, *_indent(["case 'red':", *block(), "case 'green' | 'blue':", *block()])]

        return self.choose(
            lambda: [f"if {self.condition(scope)}:", *block(), "else:", *block()],
            lambda: [f"if {self.condition(scope)}:", *block()],
            lambda: loop(f"range({self.rng.randint(2, 3)})"),
            lambda: loop(f"ask({self.text(scope)}, '<lines 0 3>').splitlines()"),
            lambda: loop(f"stream({self.text(scope)})" if self.generators else "'xy'"),
            lambda: [f"with section({self.text(scope)}) as {item}:", *block(names=[item])],
            attempt,
            retry,
            match,
        )
