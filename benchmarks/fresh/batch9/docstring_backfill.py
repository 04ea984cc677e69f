"""Draft reference pages for the public functions of a few standard modules, in our house style."""

import argparse
import ast
import importlib
import inspect
import tempfile
from pathlib import Path

from agent_tools import ask, sandbox

MODULES = ("fnmatch", "colorsys", "bisect", "shlex", "glob")


class PublicFunctions(ast.NodeVisitor):
    def __init__(self):
        self.found = []

    def visit_ClassDef(self, node):
        pass

    def visit_FunctionDef(self, node):
        if not node.name.startswith("_"):
            self.found.append(node)


def describe(node, style):
    code = ast.unparse(node)
    draft = ask(f"Write a {style}-style docstring for this function.\n\n{code}", "<words 25>")
    review = ask(f"Is this docstring accurate?\n\n{draft}\n\n{code}", "<pick OK=3 WRONG=1>: <words 10>")
    if review.startswith("WRONG"):
        draft = ask(f"Correct the docstring. {review}\n\n{draft}\n\n{code}", "<words 25>")
    example = ask(f"Write a doctest for {node.name}.\n\n{code}", ">>> <words 4>")
    return f"## {node.name}({ast.unparse(node.args)})\n\n{draft}\n\n    {example}\n", review.startswith("WRONG")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("style", nargs="?", default="google")
    parser.add_argument("--limit", type=int, default=6, help="functions per module")
    args = parser.parse_args()

    with tempfile.TemporaryDirectory() as staging:
        for name in MODULES:
            visitor = PublicFunctions()
            visitor.visit(ast.parse(inspect.getsource(importlib.import_module(name))))
            entries, corrected = [], 0
            for node in visitor.found[: args.limit]:
                entry, was_wrong = describe(node, args.style)
                entries.append(entry)
                corrected += was_wrong
            Path(staging, f"{name}.md").write_text(f"# {name}\n\n" + "\n".join(entries))
            print(f"{name}: {len(entries)} functions, {corrected} corrected on review")
        manual = "\n".join(page.read_text() for page in sorted(Path(staging).glob("*.md")))

    Path("reference.md").write_text(manual)
    print(ask(f"Write the opening paragraph of this manual.\n\n{manual[:4000]}", "<words 20>"))
    print("lint exit code", sandbox("markdownlint reference.md")["exit_code"])


if __name__ == "__main__":
    main()
