"""Clean up scanned parish letters, date them and write a finding aid for the collection."""

import sys
import textwrap
from collections import Counter
from contextlib import contextmanager
from pathlib import PurePosixPath

from agent_tools import ask, read_file, sandbox, search, write_file

BOX = PurePosixPath("archive") / (sys.argv[1] if len(sys.argv) > 1 else "demo")
stats = Counter()


class Illegible(Exception):
    pass


@contextmanager
def item(name):
    try:
        yield BOX / "scans" / name
        stats["done"] += 1
    except Illegible:
        stats["illegible"] += 1
        print(f"{name}: sent to the conservator")


def ocr(scan):
    for options in ("", "--deskew --binarize"):
        result = sandbox(f"kraken {options} -i {scan}")
        if result["exit_code"] == 0:
            return result["stdout"]
        stats["ocr failures"] += 1
    raise Illegible(scan)


def catalogue(scan):
    text = ask(f"Correct the OCR, keeping the old spelling.\n{ocr(scan)}", "<words 35>")
    write_file(str(scan.with_suffix(".txt")), text)
    year = ask(f"In which year was this written?\n{text}", "<pick 1781 1794 1802 1815 1823 unknown=2>")
    if not year.isdigit():
        clue = search(f"parish history {text[:40]}", k=2)[0]["snippet"]
        year = ask(f"Estimate the year from this context.\n{clue}\n{text}", "<int 1775 1830>")
        stats["dates inferred"] += 1
    return int(year)


def main():
    dated = []
    for number in range(1, 13):
        with item(f"letter-{number:02}.tif") as scan:
            dated.append((catalogue(scan), scan))

    story = "Nothing is known yet."
    for year, scan in sorted(dated):
        letter = read_file(str(scan.with_suffix(".txt")))
        story = ask(f"History so far: {story}\nExtend it with this letter of {year}:\n{letter}", "<words 30>")
    write_file(str(BOX / "finding-aid.md"), story)
    print(sorted(year for year, _ in dated), dict(stats))
    print(textwrap.fill(story, 100))


if __name__ == "__main__":
    main()
