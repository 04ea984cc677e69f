"""Reads a tool's source, with its real arguments in hand, to tell which parts of large data its body may change.

It runs nothing. Every branch is taken, each variable holds all that it is ever given, and the reading is repeated until
it learns no more. Where it cannot follow the code it raises `CannotTell`.
"""

from __future__ import annotations

import ast
import builtins
import operator
import sys
from types import ModuleType

from lookahead.script.data import listeners, sources
from lookahead.script.data.bytecode import names_in
from lookahead.script.data.calls import Arguments, Calls
from lookahead.script.data.paths import CELL, FIELD, ITEM, KEY, MODULE, is_a, is_array, is_users_module, peek
from lookahead.script.data.places import ANY, CODE, END, IS, OUTSIDE, CannotTell, Place, Value
from lookahead.script.data.reach import Reach
from lookahead.script.data.roles import role_of

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable
    from typing import Any

_MOST_ROUNDS = 30
_BACK_DOORS = "__subclasses__", "f_globals"
_ARITHMETIC: dict[type, Any] = {
    ast.Add: operator.add,
    ast.Sub: operator.sub,
    ast.Mult: int.__mul__,
    ast.FloorDiv: operator.floordiv,
    ast.Mod: operator.mod,
}
_OPERATORS = "__add__ __sub__ __mul__ __or__ __and__ __matmul__ __lshift__ __rshift__ __truediv__"


class Foresight(Calls):
    def __init__(self, reach: Reach) -> None:
        super().__init__(reach)
        self.slots: dict[tuple[int, str], Any] = {}  # The variables and attributes that it may set, with their owners.
        self._frames: dict[object, _Frame] = {}
        self._read: set[object] = set()

    def read(self, names: list[str]) -> None:
        """`names` are those of the last of the roots, which were given as keywords."""
        reach = self.reach
        if any(map(sources.changes_when_read, reach.classes | reach.sampled)) or any(map(reach.names, _BACK_DOORS)):
            raise CannotTell
        tool, *values = (self.exact(thing, reach.roots, (ITEM, place)) for place, thing in enumerate(reach.roots))
        listed = len(values) - len(names)
        given = Arguments(values[:listed], dict(zip(names, values[listed:], strict=True)))
        for _ in range(_MOST_ROUNDS):
            known = self.growth
            self._read.clear()
            self._call_back(Arguments([self.call(tool, given, "tool")]), set(), "result")
            self.hear()
            if self.growth == known:
                return
        raise CannotTell

    def hear(self) -> None:
        """Anything that the body prints or logs goes to these."""
        for listener in self.reach.listeners:
            self.protocol(self.exact(listener), listeners.METHODS, {OUTSIDE}, "listener")

    @property
    def changes_anything(self) -> bool:
        deep = [thing for thing in self.deep.values() if not role_of(type(thing)).opaque]
        return bool(deep or self.shallow or self.edges or self.routes or self.slots)

    def enter(self, place: Place, given: Arguments) -> Value:
        if place[0] == CODE:
            frame, nodes = place[1], [place[2]]
        else:
            function = self.objects[place[1]]
            nodes = sources.definitions_of(function.__code__)
            frame = self._frames.get(place) or self._frames.setdefault(place, _Frame(self, function, nodes))
        found: Value = set()
        for node in nodes:
            frame.bind(node.args, given)
            if (frame, node) not in self._read:
                self._read.add((frame, node))
                frame.run(node)
            found |= self.get((frame, node))
        return found

    def set_slot(self, owner: Any, name: str, value: Value) -> None:
        self.slots[id(owner), name] = owner
        self.add((IS, id(owner), name), value)
        self.add(IS, value)

    def tool(self) -> tuple[_Frame, list[ast.stmt]] | None:
        """The tool's own statements, if it is a function of the script's."""
        frame = self._frames.get((IS, id(self.reach.roots[0])))
        return (frame, frame.nodes[0].body) if frame and not isinstance(frame.nodes[0], ast.Lambda) else None

    def sources(self) -> list[ast.AST]:
        return [node for frame in self._frames.values() for node in frame.nodes]

    def entered(self) -> list[Any]:
        """The frames and definitions of the functions that have been followed since `forget_changes`."""
        return list(self._read)

    def forget_changes(self) -> None:
        """So that reading a statement again shows what it alone may change."""
        for table in self.deep, self.shallow, self.edges, self.routes, self.slots, self._read:
            table.clear()


class _Frame:
    """A function of the script's, with those defined inside it. They share one set of variables."""

    def __init__(self, sight: Foresight, function: Any, nodes: list[Any]) -> None:
        self._sight, self._function, self._current, self.nodes = sight, function, None, nodes
        inner = [one for node in nodes for one in ast.walk(node)]
        self._globals = {name for node in inner if isinstance(node, ast.Global) for name in node.names}
        code = function.__code__
        self._cells = dict(zip(code.co_freevars, function.__closure__ or (), strict=True))
        self._locals = {*code.co_varnames, *code.co_cellvars} - set(names_in(code))
        for place, cell in enumerate(self._cells.values()):
            sight.exact(cell, function, (CELL, place))
        sight.exact(function.__globals__, function, (FIELD, "__globals__"))
        defaults = function.__defaults__ or ()
        sight.exact(defaults, function, (FIELD, "__defaults__"))
        for place, thing in enumerate(defaults):
            name = code.co_varnames[code.co_argcount - len(defaults) + place]
            sight.add((self, name), sight.exact(thing, defaults, (ITEM, place)))
        sight.exact(named := function.__kwdefaults__ or {}, function, (FIELD, "__kwdefaults__"))
        for name, thing in named.items():
            sight.add((self, name), sight.exact(thing, named, (KEY, name)))

    def bind(self, parameters: ast.arguments, given: Arguments) -> None:
        sight, listed = self._sight, [*parameters.posonlyargs, *parameters.args]
        for place, one in enumerate((*listed, *parameters.kwonlyargs)):
            value = given.listed[place] if place < min(len(listed), len(given.listed)) else given.spread
            sight.add((self, one.arg), value | given.named.get(one.arg, set()))
        for rest, values in (parameters.vararg, given.listed[len(listed) :]), (parameters.kwarg, given.named.values()):
            if rest:
                sight.add((self, rest.arg), sight.new(rest, given.spread.union(*values)))

    def run(self, node: Any) -> None:
        outer, self._current = self._current, node
        if isinstance(node, ast.Lambda):
            self._sight.add((self, node), self.value(node.body))
        else:
            self._all(node.body)
        self._current = outer

    def value(self, node: Any) -> Value:
        """Statements go the same way, and give nothing that is used."""
        if reader := getattr(self, f"_{type(node).__name__}", None):
            return reader(node) or set()
        held = self._all(ast.iter_child_nodes(node))
        if isinstance(node, ast.Dict):
            spread = self._all(one for key, one in zip(node.keys, node.values, strict=True) if not key)
            held |= self._sight.items(spread)
        if isinstance(node, ast.List | ast.Tuple | ast.Set | ast.Dict):
            return self._sight.new(node, held)
        return held if isinstance(node, ast.BoolOp | ast.IfExp | ast.Await) else {OUTSIDE}

    def _all(self, nodes: Any) -> Value:
        return set[Place]().union(*[self.value(node) for node in nodes if isinstance(node, ast.AST) and node._fields])

    def _assign(self, target: Any, value: Value) -> None:
        sight = self._sight
        if isinstance(target, ast.Name):
            self._set_name(target.id, value)
        elif isinstance(target, ast.Starred):
            self._assign(target.value, sight.new(target, value))
        elif isinstance(target, ast.Tuple | ast.List):
            for one in target.elts:
                self._assign(one, self._iterate(value, target))
        elif isinstance(target, ast.Subscript):
            owners, keys = self.value(target.value), self.value(target.slice)
            sight.protocol(owners, "__setitem__ __delitem__", keys | value, target)
            moves = isinstance(target.ctx, ast.Del) and not all(
                self._is(place, lambda one: is_a(one, dict)) for place in owners
            )
            put = value | keys | (sight.items(value) if isinstance(target.slice, ast.Slice) else set())
            if isinstance(target.slice, ast.Tuple) and all(self._is(place, is_array) for place in owners):
                keys = self._all(target.slice.elts[:1])
            sight.change(owners, put, None if moves else keys)
        elif isinstance(target, ast.Attribute):
            self._set_attribute(self.value(target.value), self._mangled(target.attr), value)

    def _is(self, place: Place, test: Callable[[Any], bool]) -> bool:
        return place[0] == IS and test(self._sight.objects[place[1]])

    def _set_name(self, name: str, value: Value) -> None:
        self._sight.add((self, name), value)
        if name in self._globals:
            self._sight.set_slot(self._function.__globals__, name, value)
        elif name in self._cells:
            self._sight.set_slot(self._cells[name], "cell_contents", value)

    def _set_attribute(self, owners: Value, name: str, value: Value) -> None:
        sight = self._sight
        for place in sight.plain(owners):
            thing: Any = sight.objects[place[1]] if place[0] == IS else None
            if is_a(thing, ModuleType | type):
                if is_users_module(thing.__name__ if is_a(thing, ModuleType) else thing.__module__):
                    sight.set_slot(thing if is_a(thing, type) else thing.__dict__, name, value)
                    sight.add(place, value)
                continue
            sight.setters(place, name, value)
            sight.change({place}, value, where=(FIELD, name))
            if place[0] == IS:
                sight.add((IS, place[1], name), value)

    def _mangled(self, name: str) -> str:
        owners = [part for part in self._function.__qualname__.split(".")[:-1] if part != "<locals>"]
        is_private = owners and name.startswith("__") and not name.endswith("__")
        return f"_{owners[-1].lstrip('_')}{name}" if is_private else name

    def _iterate(self, value: Value, site: object) -> Value:
        made = self._sight.protocol(value, "__iter__ __next__ __aiter__ __anext__", set(), site)
        return self._sight.items(value | made) | made

    def _Name(self, node: ast.Name) -> Value:
        sight, name, namespace = self._sight, node.id, self._function.__globals__
        found = sight.get((self, name))
        if name in self._locals:
            return found
        owner, field = (self._cells[name], "cell_contents") if name in self._cells else (namespace, name)
        if owner is namespace and name not in namespace:
            return found | sight.get((IS, id(owner), field)) | sight.exact(peek(vars(builtins), name))
        return found | sight.get((IS, id(owner), field)) | sight.exact(peek(owner, field), owner, (FIELD, field))

    def _Constant(self, node: ast.Constant) -> Value:
        return self._sight.exact(node.value) if type(node.value) in (str, int) else {OUTSIDE}

    def _Attribute(self, node: ast.Attribute) -> Value:
        return self._sight.attribute(self.value(node.value), self._mangled(node.attr))

    def _Subscript(self, node: ast.Subscript) -> Value:
        sight, owners, keys = self._sight, self.value(node.value), self.value(node.slice)
        found = sight.items(owners, keys) | sight.protocol(owners, "__getitem__ __missing__", keys, node)
        if isinstance(node.slice, ast.Slice):  # A slice of a list is a copy, and one of an array is a view.
            return sight.new(node, found) | (found if "numpy" in sys.modules and not sight.are_lists(owners) else set())
        return found

    def _Starred(self, node: ast.Starred) -> Value:
        return self._iterate(self.value(node.value), node)

    def _BinOp(self, node: ast.BinOp) -> Value:
        left, right = self.value(node.left), self.value(node.right)
        if (work := _ARITHMETIC.get(type(node.op))) and (known := self._sight.computed(work, left, right)):
            return known
        operands = left | right
        found = self._sight.protocol(operands, _OPERATORS, operands, node)
        return found | self._sight.new(node, self._sight.items(operands))

    def _UnaryOp(self, node: ast.UnaryOp) -> Value:
        operand = self.value(node.operand)
        return (isinstance(node.op, ast.USub) and self._sight.computed(operator.neg, operand)) or {OUTSIDE}

    def _JoinedStr(self, node: ast.JoinedStr) -> Value:
        parts = [self.value(part) for part in node.values]
        return self._sight.computed(lambda *known: "".join(map(str, known)), *parts) or {OUTSIDE}

    def _FormattedValue(self, node: ast.FormattedValue) -> Value:
        value = self.value(node.value)
        return value if node.conversion < 0 and not node.format_spec else {OUTSIDE}

    def _Call(self, node: ast.Call) -> Value:
        given = Arguments([])
        for one in node.args:
            if isinstance(one, ast.Starred) or given.spread:
                given.spread |= self.value(one) | {OUTSIDE}
            else:
                given.listed.append(self.value(one))
        for keyword in node.keywords:
            if keyword.arg:
                given.named[keyword.arg] = self.value(keyword.value)
            else:
                given.spread |= self._sight.items(self.value(keyword.value))
        match node.func:
            case ast.Attribute(ast.Call(ast.Name("super"), []), name) if first := self._first_parameter():
                return self._sight.call_inherited(self._sight.get((self, first)), self._mangled(name), given, node)
        return self._sight.call(self.value(node.func), given, node)

    def _first_parameter(self) -> str | None:
        parameters = self.nodes[0].args
        return next((one.arg for one in (*parameters.posonlyargs, *parameters.args)), None)

    def _comprehension(self, node: ast.comprehension) -> None:
        self._assign(node.target, self._iterate(self.value(node.iter), node))
        self._all(node.ifs)

    def _ListComp(self, node: Any) -> Value:
        self._all(node.generators)
        return self._sight.new(node, self._all((node.key, node.value) if hasattr(node, "key") else (node.elt,)))

    _SetComp = _DictComp = _GeneratorExp = _ListComp

    def _Lambda(self, node: Any) -> Value:
        self.bind(node.args, Arguments([], {}, self._all((*node.args.defaults, *node.args.kw_defaults))))
        return {(CODE, self, node)}

    def _FunctionDef(self, node: Any) -> None:
        value = self._Lambda(node)
        for decorator in node.decorator_list:
            value |= self._sight.call(self.value(decorator), Arguments([value]), decorator)
        self._set_name(node.name, value)

    _AsyncFunctionDef = _FunctionDef

    def _Return(self, node: ast.Return) -> None:
        self._sight.add((self, self._current), self._all((node.value,)))

    def _Yield(self, node: Any) -> Value:
        value = self._all((node.value,))
        held = self._iterate(value, node) if isinstance(node, ast.YieldFrom) else value
        self._sight.add((self, self._current), self._sight.new(self._current, held))
        return {OUTSIDE} | held

    _YieldFrom = _Yield

    def _Assign(self, node: Any) -> Value:
        value = self._all((node.value,))
        for target in getattr(node, "targets", None) or [node.target]:
            self._assign(target, value)
        return value

    _AnnAssign = _NamedExpr = _Assign

    def _AugAssign(self, node: ast.AugAssign) -> None:
        sight, was, operand = self._sight, self.value(node.target), self.value(node.value)
        found = sight.protocol(was, "__iadd__ __isub__ __ior__ __imul__", operand, node)
        is_row = isinstance(node.target, ast.Subscript) and all(
            self._is(place, lambda one: is_array(one) and not one.dtype.hasobject)
            for place in self.value(node.target.value)
        )
        if not is_row:  # Assigning the result covers a view of an array.
            sight.change(was, sight.items(operand), where=END if isinstance(node.op, ast.Add) else ANY)
        self._assign(node.target, found | sight.new(node, sight.items(was | operand)))

    def _Delete(self, node: ast.Delete) -> None:
        for target in node.targets:
            self._assign(target, set())

    def _For(self, node: Any) -> None:
        self._assign(node.target, self._iterate(self.value(node.iter), node))
        self._all((*node.body, *node.orelse))

    _AsyncFor = _For

    def _withitem(self, node: ast.withitem) -> None:
        manager = self.value(node.context_expr)
        entered = self._sight.protocol(manager, "__enter__ __exit__ __aenter__ __aexit__", {OUTSIDE}, node)
        self._assign(node.optional_vars, manager | entered | self._sight.items(manager))

    def _Raise(self, node: ast.Raise) -> None:
        self._sight.add("raised", self._all((node.exc, node.cause)))

    def _ExceptHandler(self, node: ast.ExceptHandler) -> None:
        if node.name:
            self._set_name(node.name, self._sight.get("raised") | {OUTSIDE})
        self._all(node.body)

    def _Match(self, node: ast.Match) -> None:
        parts = self._sight.within(self.value(node.subject))
        for case in node.cases:
            for pattern in ast.walk(case.pattern):
                if name := getattr(pattern, "name", None) or getattr(pattern, "rest", None):
                    self._set_name(name, parts)
            self._all((case.guard, *case.body))

    def _Import(self, node: Any) -> None:
        for alias in node.names:
            name = getattr(node, "module", None) or (alias.name if alias.asname else alias.name.partition(".")[0])
            if name not in sys.modules and name.partition(".")[0] in sys.stdlib_module_names:
                __import__(name)  # The body is about to.
            if getattr(node, "level", 0) or name not in sys.modules:
                raise CannotTell
            value = self._sight.exact(sys.modules[name], self._sight.reach.roots, (MODULE, name))
            is_member = isinstance(node, ast.ImportFrom)
            bound = alias.asname or (alias.name if is_member else name)
            self._set_name(bound, self._sight.attribute(value, alias.name) if is_member else value)

    _ImportFrom = _Import

    def _ClassDef(self, _: ast.ClassDef) -> None:
        raise CannotTell
