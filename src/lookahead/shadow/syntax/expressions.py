"""Compiles expressions to closures over a `Frame`."""

from __future__ import annotations

import ast
import functools
import operator
from collections.abc import Callable
from typing import Any

from lookahead.shadow import heap, members, redo, totals
from lookahead.shadow.branches import exit_site, truth
from lookahead.shadow.guesses import labels, success
from lookahead.shadow.heap import fresh, get_attribute, get_item
from lookahead.shadow.iteration import drain, unpack
from lookahead.shadow.shapes import leaf_prior
from lookahead.shadow.state import Frame, S
from lookahead.shadow.syntax.variables import Expression, Store, Variables
from lookahead.shadow.values import ABSTRACT, ALL, ATOMS, NEVER, AtLeast, Maybe, Rest, Split, Unknown, choice
from lookahead.shadow.worlds import apply, by_case, deps_of, is_known

Test = Callable[[Frame], int]

OPERATORS = {
    ast.Add: "add", ast.Sub: "sub", ast.Mult: "mul", ast.MatMult: "matmul", ast.Div: "truediv",
    ast.FloorDiv: "floordiv", ast.Mod: "mod", ast.Pow: "pow", ast.LShift: "lshift", ast.RShift: "rshift",
    ast.BitAnd: "and", ast.BitOr: "or", ast.BitXor: "xor", ast.UAdd: "pos", ast.USub: "neg", ast.Invert: "invert",
    ast.Eq: "eq", ast.NotEq: "ne", ast.Lt: "lt", ast.LtE: "le", ast.Gt: "gt", ast.GtE: "ge",
}  # fmt: skip
_CONVERSIONS: dict[int, Callable[[Any], Any]] = {-1: lambda value: value, 115: str, 114: repr, 97: ascii}
_PIECES = frozenset({str, labels.Field})
_NUMBERS = frozenset({int, float, str})


class Given(ast.expr):
    """An expression whose value comes from the live script."""

    _fields = ()
    produce: Expression


def _comparison(op: ast.cmpop) -> Callable[[Any, Any], Any]:
    compare = _plain_comparison(op)

    def run(left: Any, right: Any) -> Any:
        verdict = compare(left, right)
        return success.carried(compare, left, right, verdict) if type(verdict) is Unknown else verdict

    return run


def _plain_comparison(op: ast.cmpop) -> Callable[[Any, Any], Any]:
    if isinstance(op, ast.In):
        return lambda item, container: members.contains(container, item)
    if isinstance(op, ast.NotIn):
        return lambda item, container: members.negation(members.contains(container, item))
    is_identity = isinstance(op, ast.Is | ast.IsNot)
    name = ("is_" if isinstance(op, ast.Is) else "is_not") if is_identity else f"__{OPERATORS[type(op)]}__"
    compare = getattr(operator, name)

    def run(left: Any, right: Any) -> Any:
        if type(left) in ATOMS and type(right) in ATOMS:
            return compare(left, right)
        if type(left) is Unknown and type(right) in ATOMS:
            if type(left.about) is AtLeast and type(right) is int and right < left.about.least and not is_identity:
                return compare(left.about.least, right)
            verdict = left.part((name, right))
            verdict.about = verdict.about or bool
            return totals.judged(compare, left, right, verdict)
        if type(right) is Unknown and type(right.about) is AtLeast and type(left) is int and left < right.about.least:
            return compare(left, right.about.least)
        if is_identity and (type(left) is Split or type(right) is Split):
            split, other = (left, right) if type(left) is Split else (right, left)
            return by_case(split.cases, split.deps, lambda one: run(one, other))
        if not is_identity and (heap.has_gaps(left) or heap.has_gaps(right)):
            return Unknown(deps_of((left, right)))
        return totals.judged(compare, left, right, apply(compare, left, right))

    return run


class Expressions(Variables):
    def expression(self, node: ast.expr) -> Expression:
        compile_node = getattr(self, f"_{type(node).__name__}", None)
        return compile_node(node) if compile_node else lambda f: Unknown(NEVER)

    # Targets.

    def target(self, node: ast.expr) -> Store:
        if isinstance(node, ast.Name):
            return self.store_name(node.id)
        if isinstance(node, ast.Starred):
            return self.target(node.value)
        if isinstance(node, ast.Attribute):
            owner, name = self.expression(node.value), self.mangled(node.attr)
            return lambda f, value: redo.change(heap.set_attribute, owner(f), name, value)
        if isinstance(node, ast.Subscript):
            container, key = self.expression(node.value), self.expression(node.slice)
            return lambda f, value: redo.change(heap.set_item, container(f), key(f), value)
        assert isinstance(node, ast.Tuple | ast.List)
        stores = [self.target(part) for part in node.elts]
        star = next((i for i, part in enumerate(node.elts) if isinstance(part, ast.Starred)), None)

        def store_each(f: Frame, value: Any) -> None:
            for store, item in zip(stores, unpack(S.risk(value), len(stores), star), strict=True):
                store(f, item)

        return store_each

    def _NamedExpr(self, node: ast.NamedExpr) -> Expression:
        produce, store = self.expression(node.value), self.target(node.target)

        def run(f: Frame) -> Any:
            store(f, value := produce(f))
            return value

        return run

    # Plain values.

    def _Given(self, node: Given) -> Expression:
        return node.produce

    def _Constant(self, node: ast.Constant) -> Expression:
        value = node.value
        return lambda f: value

    def _Attribute(self, node: ast.Attribute) -> Expression:
        owner, name, site = self.expression(node.value), self.mangled(node.attr), self.site(node)

        def run(f: Frame) -> Any:
            try:
                return get_attribute(owner(f), name)
            except AttributeError as error:
                return S.past(error, site)

        return run

    def _Subscript(self, node: ast.Subscript) -> Expression:
        container, key, site = self.expression(node.value), self.expression(node.slice), self.site(node)

        def run(f: Frame) -> Any:
            try:
                return S.risk(get_item(container(f), key(f)))
            except LookupError as error:
                return S.past(error, site)

        return run

    def _Slice(self, node: ast.Slice) -> Expression:
        bounds = [self.expression(part or ast.Constant(None)) for part in (node.lower, node.upper, node.step)]
        return lambda f: apply(slice, *[bound(f) for bound in bounds])

    def _BinOp(self, node: ast.BinOp) -> Expression:
        left, right = self.expression(node.left), self.expression(node.right)
        operation = getattr(operator, f"__{OPERATORS[type(node.op)]}__")

        def run(f: Frame) -> Any:
            a, b = left(f), right(f)
            if type(a) in _NUMBERS and type(b) in _NUMBERS:
                return operation(a, b)
            if type(a) is list and type(b) is Unknown and operation is operator.add:
                return fresh([*a, heap.rest(b.deps)])
            if type(a) is dict and type(b) is Unknown and operation is operator.or_:
                heap.add_entries(table := fresh(dict(a)), b.deps)
                return heap.view(table)
            value = success.carried(operation, a, b, apply(operation, a, b))
            return fresh(totals.worked_out(operation, a, b, value))

        return run

    def _UnaryOp(self, node: ast.UnaryOp) -> Expression:
        if isinstance(node.op, ast.Not):
            test = self.test(node, 0.5)
            return lambda f: as_bool(test(f))
        operand, operation = self.expression(node.operand), getattr(operator, OPERATORS[type(node.op)])
        return lambda f: apply(operation, operand(f))

    def _Compare(self, node: ast.Compare) -> Expression:
        first = self.expression(node.left)
        steps = [(_comparison(op), self.expression(part)) for op, part in zip(node.ops, node.comparators, strict=True)]
        if len(steps) == 1:
            compare, second = steps[0]
            return lambda f: compare(first(f), second(f))

        def run(f: Frame) -> Any:
            left, verdict = first(f), True
            for compare, produce in steps:
                right = produce(f)
                step, left = compare(left, right), right
                verdict = success.carried(operator.and_, verdict, step, apply(operator.and_, verdict, step))
                if verdict is False:
                    break
            return verdict

        return run

    def _JoinedStr(self, node: ast.JoinedStr) -> Expression:
        pieces = self.items(node.values)

        def run(f: Frame) -> Any:
            texts = pieces(f)
            if ABSTRACT.isdisjoint(map(type, texts)):
                return "".join(texts)
            if Unknown not in map(type, texts):
                return apply(_concatenate, *texts)
            phrase, parts = Unknown(deps_of(texts)), [text.about if type(text) is Unknown else text for text in texts]
            if _PIECES.issuperset(map(type, parts)):
                phrase.about = labels.Phrase(parts)
            return phrase

        return run

    def _FormattedValue(self, node: ast.FormattedValue) -> Expression:
        produce, spec = self.expression(node.value), self.expression(node.format_spec or ast.Constant(""))
        convert, is_plain = _CONVERSIONS[node.conversion], node.conversion == -1 and not node.format_spec

        site = f"{self.site(node).id}:{ast.unparse(node.value)}"  # Before 3.12, a field has its whole string's place.

        def show(value: Any, spec: str) -> str:
            return format(convert(value), spec)

        def run(f: Frame) -> Any:
            value, form = produce(f), "" if is_plain else spec(f)
            if type(value) is Unknown and value.valid is None and type(form) is str:
                return labels.awaited(site, value, functools.partial(show, spec=form))
            if site in S.facts.labels and type(value) not in ABSTRACT:
                labels.count(site, value)
            if is_plain and type(value) in ATOMS:
                return f"{value}"
            return value if is_plain and type(value) is Unknown else apply(show, value, form)

        return run

    # Containers.

    def items(self, nodes: list[ast.expr]) -> Callable[[Frame], list[Any]]:
        if not any(isinstance(node, ast.Starred) for node in nodes):
            return self._each(nodes)
        parts = [
            (isinstance(n, ast.Starred), self.expression(n.value if isinstance(n, ast.Starred) else n)) for n in nodes
        ]
        return lambda f: [item for starred, part in parts for item in (drain(part(f)) if starred else (part(f),))]

    def _each(self, nodes: list[ast.expr]) -> Callable[[Frame], list[Any]]:
        """One list display, with the constants in place. Most lists of arguments and of texts are half constants."""
        is_fixed = [isinstance(node, ast.Constant) for node in nodes]
        parts = [node.value if isinstance(node, ast.Constant) else self.expression(node) for node in nodes]
        return _display(tuple(is_fixed))(*parts)

    def _List(self, node: ast.List) -> Expression:
        items = self.items(node.elts)
        return lambda f: fresh(items(f))

    def _Tuple(self, node: ast.Tuple) -> Expression:
        items = self.items(node.elts)
        return lambda f: tuple(items(f))

    def _Set(self, node: ast.Set) -> Expression:
        items = self.items(node.elts)
        return lambda f: heap.as_set(items(f))

    def mapping(self, keys: list[Any], values: list[ast.expr]) -> Expression:
        parts = [
            (key and self.expression(key), self.expression(value)) for key, value in zip(keys, values, strict=True)
        ]

        def run(f: Frame) -> Any:
            pairs: list[Any] = []
            missing = 0
            for key, value in parts:
                if key:
                    pairs.append((key(f), value(f)))
                else:
                    other = apply(dict, value(f))
                    if type(other) is Unknown:
                        missing |= other.deps or NEVER
                    elif (others := heap.unnamed(other)) is not None:
                        missing |= others.deps
                        pairs += [pair for pair in other.items() if type(pair[1]) is not Rest]
                    else:
                        pairs += [(other, None)] if type(other) in ABSTRACT else other.items()
            table = as_dict(pairs)
            if missing and type(table) is dict:
                heap.add_entries(table, missing)
                return heap.view(table)
            return Unknown(missing | deps_of(table)) if missing else table

        return run

    def _Dict(self, node: ast.Dict) -> Expression:
        return self.mapping(node.keys, node.values)

    # Branches.

    def test(self, node: ast.expr, prior: float, ends_loop: bool = False, is_check: bool = False) -> Test:
        """Gives the current worlds in which `node` is true. `prior` is the odds of that.

        One that `is_check` decides whether the script goes on, so a side effect in it is taken to succeed.
        """
        if isinstance(node, ast.UnaryOp) and isinstance(node.op, ast.Not):
            inner = self.test(node.operand, 1 - prior, ends_loop, is_check)
            return lambda f: ~inner(f) & S.guard
        if not isinstance(node, ast.BoolOp):
            produce, site = self.expression(node), self.site(node, leaf_prior(node, prior))
            if ends_loop:
                return lambda f: truth(success.assumed(produce(f)), exit_site(site, f.turn))
            if is_check:
                return lambda f: truth(success.assumed(produce(f)), site)
            return lambda f: truth(produce(f), site)
        is_and, share = isinstance(node.op, ast.And), 1 / len(node.values)
        each = prior**share if is_and else 1 - (1 - prior) ** share
        tests = [self.test(part, each, ends_loop, is_check) for part in node.values]

        def run(f: Frame) -> int:
            decided = 0
            for test in tests:
                try:
                    true = test(f)
                except Exception as error:
                    if not decided:
                        raise
                    S.throw(error)
                    break
                decided |= S.guard & ~true if is_and else true
                S.guard &= ~decided
                if not S.guard:
                    break
            undecided = S.guard
            S.guard |= decided
            return undecided if is_and else decided

        return run

    def _IfExp(self, node: ast.IfExp) -> Expression:
        test, yes, no = self.test(node.test, 0.5), self.expression(node.body), self.expression(node.orelse)
        return lambda f: _either(f, test(f), yes, no)

    def _BoolOp(self, node: ast.BoolOp) -> Expression:
        head, *others = node.values
        first = self.expression(head)
        if not others:
            return first
        second = self.expression(ast.copy_location(ast.BoolOp(node.op, others), others[0]))
        is_and = isinstance(node.op, ast.And)
        is_default = not is_and and not isinstance(head, ast.Compare)  # As in `reply or "nothing"`.
        site, even_site = self.site(head, 0.95 if is_default else 0.5), self.site(head)

        def run(f: Frame) -> Any:
            value = first(f)
            arms = (second, lambda f: value) if is_and else (lambda f: value, second)
            is_verdict = type(value) is Unknown and value.about is bool
            return _either(f, truth(value, even_site if is_verdict else site), *arms)

        return run


@functools.cache
def _display(is_fixed: tuple[bool, ...]) -> Callable[..., Callable[[Frame], list[Any]]]:
    names = [f"part{place}" for place in range(len(is_fixed))]
    items = [name if fixed else f"{name}(f)" for name, fixed in zip(names, is_fixed, strict=True)]
    return eval(f"lambda {', '.join(names)}: lambda f: [{', '.join(items)}]")  # type: ignore[no-any-return]


def _concatenate(*texts: str) -> str:
    return "".join(texts)


def as_bool(true: int) -> Any:
    return choice([(mask, value) for mask, value in ((true, True), (S.guard & ~true, False)) if mask], S.doubt)


def as_dict(pairs: list[Any]) -> Any:
    """A dict from pairs, of which some may be there in some worlds only."""
    if S.gaps:
        pairs = [(p.value[0], Maybe(p.mask, p.value[1], p.deps)) if type(p) is Maybe else p for p in pairs]
    table = apply(dict, pairs)
    if type(table) is not Unknown or not all(type(pair) in (tuple, Rest) for pair in pairs):
        return fresh(table)
    S.piecemeal |= table.deps
    part, named = fresh({}), [type(pair) is tuple and is_known(pair[0]) for pair in pairs]
    for pair, is_named in zip(pairs, named, strict=True):
        if is_named:
            part[pair[0]] = pair[1]
        else:
            heap.add_unnamed(part, deps_of(pair), pair.mask if type(pair) is Rest else ALL)
    return part if any(named) else table


def _either(f: Frame, true: int, yes: Expression, no: Expression) -> Any:
    if true == S.guard or not true:
        return yes(f) if true else no(f)
    return by_case([(true, yes), (S.guard & ~true, no)], S.doubt, lambda arm: arm(f))
