"""Repair the headings, links and tables of a council's news feed for screen reader users."""

import copy
import difflib
import sys
import xml.etree.ElementTree as ET

from agent_tools import ask, notify, read_file, sandbox, write_file

STORIES = [
    ("bins", "IMPORTANT UPDATE", ["click here", "Collection calendar"], True),
    ("parking", "Parking permit prices from April", ["more", "this form"], True),
    ("library", "News", ["Opening hours", "here"], False),
    ("floods", "BE PREPARED", ["read more", "link"], False),
    ("voting", "Register to vote by 14 May", ["Register online"], True),
    ("pool", "Good news!", ["details", "Book a swimming lesson"], False),
]
VAGUE = {"click here", "here", "more", "read more", "link", "this form", "details"}
FIXERS = {}


def fixes(tag):
    def register(function):
        FIXERS[tag] = function
        return function

    return register


@fixes("h2")
def fix_heading(node, story):
    clear = ask(f"Does the heading '{node.text}' say what this story is about?\n{story}", "<pick yes=4 no=6>")
    if clear == "yes" and not node.text.isupper():
        return False
    node.text = ask(f"Write a descriptive heading in sentence case.\n{story}", "<words 6>")
    return True


@fixes("a")
def fix_link(node, story):
    if node.text.lower() not in VAGUE:
        return False
    target = read_file(node.get("href"))
    node.text = ask(f"Write link text that makes sense alone.\nStory: {story}\nTarget: {target}", "<words 4>")
    return True


@fixes("table")
def fix_table(node, story):
    if node.find("caption") is not None:
        return False
    caption = ET.Element("caption")
    caption.text = ask(f"Caption this table.\n{ET.tostring(node, encoding='unicode')}\n{story}", "<words 7>")
    node.insert(0, caption)
    return True


def build_feed(site):
    feed = ET.Element("main")
    for slug, heading, links, has_table in STORIES:
        article = ET.SubElement(feed, "article", id=slug)
        ET.SubElement(article, "h2").text = heading
        ET.SubElement(article, "p").text = read_file(f"{site}/news/{slug}.txt")
        for n, label in enumerate(links):
            ET.SubElement(article, "a", href=f"{site}/{slug}/page{n}.html").text = label
        if has_table:
            row = ET.SubElement(ET.SubElement(article, "table"), "tr")
            ET.SubElement(row, "td").text = read_file(f"{site}/news/{slug}.csv")
    return feed


def render(node):
    node = copy.deepcopy(node)
    ET.indent(node)
    return ET.tostring(node, encoding="unicode")


def main(site):
    failed = []
    for article in build_feed(site):
        slug, before = article.get("id"), render(article)
        story = article.findtext("p")
        changed = sum(FIXERS[node.tag](node, story) for node in list(article.iter()) if node.tag in FIXERS)
        if not changed:
            print(f"{slug}: nothing to fix")
            continue
        after = render(article)
        write_file(f"{site}/preview/{slug}.html", after)
        audit = sandbox(f"pa11y {site}/preview/{slug}.html")
        print(f"{slug}: {changed} fixes, audit {'failed' if audit['exit_code'] else 'passed'}")
        for line in difflib.unified_diff(before.splitlines(), after.splitlines(), n=0, lineterm=""):
            if line.startswith(("+ ", "- ")):
                print("   ", line)
        if audit["exit_code"]:
            advice = ask(f"Tell a web editor how to fix this.\n{audit['stdout']}\n{after}", "<words 20>")
            failed.append(f"{slug}: {advice}")
    if failed:
        notify("web-team", "\n".join(failed))
    print(f"{len(failed)} stories need an editor", *failed, sep="\n")


if __name__ == "__main__":
    main(sys.argv[1] if len(sys.argv) > 1 else "eastmere")
