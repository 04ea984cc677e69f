"""Seeded scripts whose tools change nested data in many ways, through aliases, helpers, methods and libraries."""

import random

HEAD = """
import collections, copy, dataclasses, functools, heapq, itertools, json, operator, random
import numpy as np

@dataclasses.dataclass
class Node:
    n: int
    kids: list

    def grow(self, k):
        self.kids.append(Node(k, []))
        return self.kids[-1]

class Pair:
    __slots__ = ("left", "right")

    def __init__(self, left):
        self.left = left

class Box:
    made = []

    def __init__(self, items):
        self.__items, self.uses = items, 0

    @property
    def items(self):
        self.uses += 1
        return self.__items

    def __getitem__(self, k):
        return self.__items[k]

    def __setitem__(self, k, value):
        self.__items[k] = value

SIZE = {size}
rows = [dict(n=n, tags=[n], more=dict(deep=[[n]])) for n in range(SIZE)]
index = dict((f"key {{n}}", [n]) for n in range(SIZE))
nodes = [Node(n, []) for n in range(SIZE)]
pairs = [Pair([n]) for n in range(SIZE // 4)]
box = Box([[n] for n in range(SIZE)])
groups = collections.defaultdict(list, ((n, [n]) for n in range(SIZE)))
recent, seen, counts = collections.deque(([n] for n in range(SIZE)), SIZE), set(range(SIZE)), collections.Counter()
grid, state, kept, total = np.zeros((SIZE, 40)), dict(rows=rows, log=[[0]]), [], 0
stream, chance = iter([[n] for n in range(SIZE)]), random.Random(1)

def same(value):
    return value

def apply(function, *args, **kwargs):
    return function(*args, **kwargs)

def tags(some):
    for row in some:
        yield row["tags"]

def shape(value, seen):
    \"\"\"The data, with each object that was met before given by its number.\"\"\"
    if isinstance(value, (int, float, str, type(None))):
        return value
    if isinstance(value, tuple):
        return [shape(item, seen) for item in value]
    if id(value) in seen:
        return "@", seen[id(value)][0]
    seen[id(value)] = len(seen), value
    if isinstance(value, (set, np.ndarray)):
        return sorted(value) if isinstance(value, set) else value.tolist()
    if isinstance(value, Pair):
        return shape((value.left, getattr(value, "right", None)), seen)
    parts = vars(value) if isinstance(value, (Node, Box)) else value
    parts = parts.items() if isinstance(parts, dict) else parts
    return type(value).__name__, [shape(part, seen) for part in parts]

def everything():
    data = rows, index, nodes, pairs, box, Box.made, groups, recent, seen, counts, grid, state, kept, total
    return shape((*data, list(copy.copy(stream)), chance.getstate()), dict())
"""
PLACES = "k", "3", "-1", "-k", "k * 3 + 1", "SIZE // 5", "len(kept)", "hash(k)"
LISTS = (  # Each gives a list of the script's.
    "rows[{at}]['tags']",
    "rows[{at}]['more']['deep'][0]",
    "state['rows'][{at}].get('tags')",
    "state['log']",
    "index['key 9']",
    "index[f'key {{k}}']",
    "index.setdefault(k, [k, 'new'])",
    "next(iter(index.values()))",
    "list(index.items())[{at}][1]",
    "nodes[{at}].kids",
    "nodes[{at}].grow(k).kids",
    "getattr(nodes[{at}], 'kids')",
    "vars(nodes[{at}])['kids']",
    "pairs[{at}].left",
    "box[{at}]",
    "box.items[{at}]",
    "Box.made",
    "groups[{at}]",
    "recent[{at}]",
    "next(stream)",
    "max(rows, key=lambda row: row['n'] % (k + 7))['tags']",
    "sorted(rows, key=operator.itemgetter('n'))[{at}]['tags']",
    "[row['tags'] for row in rows if row['n'] > k][{at}]",
    "list(tags(rows))[{at}]",
    "chance.choice(rows)['tags']",
    "dict(rows[{at}])['tags']",
    "copy.copy(rows[{at}])['more']['deep']",
    "(rows + [])[{at}]['tags']",
    "rows[2:][{at}]['tags']",
    "list(zip(rows, nodes))[{at}][1].kids",
    "list(map(lambda row: row['tags'], rows))[{at}]",
    "list(itertools.chain(rows, rows))[{at}]['tags']",
    "next(row for row in rows if row['n'] > k)['more']['deep'][0]",
    "[row for at, row in enumerate(rows) if at > k][{at}]['tags']",
    "list(reversed(nodes))[{at}].kids",
    "min(rows[{at}], rows[9], key=len)['tags']",
    "[one for _, one in index.items()][{at}]",
    "rows[{at}].setdefault('late', [k, 'late'])",
    "given",
)
WAYS = (  # Each gives the list that it is given.
    *["{0}"] * 6,
    "same({0})",
    "apply(same, value={0})",
    "(lambda: {0})()",
    "[{0}, 1][0]",
    "dict(a={0})['a']",
    "{{**{{'a': {0}}}}}['a']",
    "({0} if k else None)",
    "Pair({0}).left",
    "Node(0, {0}).kids",
    "functools.partial(same, {0})()",
    "next(one for one in [{0}])",
    "[*({0},)].pop()",
)
CHANGES = (
    "{list}.append(k)",
    "{list}.append([k, 'fresh', {line}])",
    "{list}.append({other})",
    "{list}.extend([k, k])",
    "{list}.insert(0, str(k))",
    "{list}[:1] = k, k",
    "{list}.reverse()",
    "one = {list}; one += [k]",
    "one = {list}; one.append(k); one[0] = 'set'",
    "one = {list}; one.append(k); del one[0]",
    "one, _ = {list}, 0; one.append(k)",
    "add = {list}.append; add(k)",
    "list(map({list}.append, [k]))",
    "list.append({list}, k)",
    "apply({list}.append, k)",
    "operator.iadd({list}, [k])",
    "chance.shuffle({list})",
    "for one in [{list}]: one.append(k)",
    "hold = {{}}; hold['it'] = {list}; hold['it'].append(k)",
    "state['it'] = {list}; state['it'].append(k)",
    "hold = Pair(0); hold.right = {list}; hold.right.append(k)",
    "rows[{at}]['n'] += SIZE",
    "rows[{at}][k] = {list}",
    "rows[{at}].update(extra=k)",
    "rows.append(dict(n=k, tags=[k, {line}], more=dict(deep=[[k, k, {line}]]))); rows[-2]['tags'].append(k)",
    "at = k; at = at + 9; rows[at]['tags'].append(k)",
    "for at in 2, k + 4, 90: nodes[at].kids.append(k)",
    "rows.reverse(); rows[k]['tags'].append(k)",
    "index[k] = {list}; index[k].append(k)",
    "nodes[k].kids = {list}; nodes[hash(k)].kids.append(k)",
    "nodes[hash(k)].kids = {list}; nodes[k].kids.append(k)",
    "rows[hash(k)]['tags'] = {list}; rows[k]['tags'].append(k)",
    "state['log'] = {list}; state.get('log').append(k)",
    "hold = [[]]; hold[0].append({list}); hold[0][0].append(k)",
    "hold = collections.defaultdict(list); hold[0].append({list}); hold[0][0].append(k)",
    "hold = {{}}; hold.setdefault(0, []).append({list}); hold[0][0].append(k)",
    "hold = []; heapq.heappush(hold, {list}); hold[0].append(k)",
    "hold = {{}}; hold.update(a={list}); [one.append(k) for one in hold.values()]",
    "Box([{list}]).items[0].append(k)",
    "(one := {list}) and one.append(k)",
    "rows[{at}], rows[5] = rows[5], rows[{at}]",
    "rows.append(rows.pop({at}))",
    "rows.insert(1, dict(n=-k, tags=[-k, {line}], more=dict(deep=[[-k, {line}]])))",
    "rows.sort(key=lambda row: row['n'] % (k + 2))",
    "for row in rows[::50]: row['seen'] = k",
    "index['key 9'] = index.pop('key 9')",
    "index[-k] = {list}",
    "index.pop(-1, None)",
    "row = rows[{at}]; row['b'] = k; state['rows'][hash(3)]['a'] = k; row['c'] = k",
    "row = rows[{at}]; row['tags'] = row.pop('tags')",
    "row = rows[{at}]; old, row['tags'] = row['tags'], [k, {line}]; old.append(k); state['old'] = old",
    "nodes[{at}].kids = {list}; nodes[hash(k)].__dict__['kids'].append(k)",
    "rows[{at}]['n'] += 1; nodes[{at}].n += 1",
    "node = nodes[{at}]; node.z = k; node.y = k",
    "nodes[{at}].n -= SIZE",
    "nodes[{at}].extra = {list}",
    "setattr(nodes[{at}], 'n', -k)",
    "pairs[{at}].right = {list}",
    "box[{at}] = {list}",
    "recent.append({list})",
    "recent.rotate(k)",
    "seen.discard(k); seen.add(-k)",
    "counts[k % 2] += 1",
    "grid[{at}, k] += 1",
    "view = grid[{at}]; view += k",
    "grid.T[k].fill({line})",
    "np.add(grid, 1, out=grid)",
    "total += len({list})",
    "json.dumps(rows[{at}]['n'])",
)
RESULTS = "k", "k", "{list}", "[{list}, k]", "dict(found={list})", "rows[{at}]", "nodes[{at}]", "[k, 'made']"


def script(seed, size):
    """The source, less any marks, and the names of its tools. Each takes a small number and a list."""
    chance = random.Random(seed)

    def a_list():
        return chance.choice(WAYS).format(chance.choice(LISTS).format(at=chance.choice(PLACES)))

    def fill(template, line):
        return template.format(list=a_list(), other=a_list(), at=chance.choice(PLACES), line=line)

    lines, names = [HEAD.format(size=size)], ["first", "second", "third"]
    for name in names:
        lines += [f"def {name}(k, given):", "    global total"]
        lines += [f"    {fill(chance.choice(CHANGES), len(lines) + n)}" for n in range(chance.randint(1, 2))]
        lines.append(f"    return {fill(chance.choice(RESULTS), 0)}")
    return "\n".join(lines), names
