"""Translate an app's interface strings into three languages, shortening those that overflow."""

import argparse
import logging

from agent_tools import ask, write_file
from locale_kit import Catalog, Translator

log = logging.getLogger("translate")

STRINGS = {
    "login.title": "Welcome back",
    "login.forgot": "Forgot your password?",
    "cart.empty": "Your basket is empty",
    "cart.cancel": "Cancel",
    "cart.pay": "Pay now",
    "order.late": "Your order is running late",
    "order.cancel": "Cancel",
    "order.track": "Track parcel",
    "account.delete": "Delete my account",
}


def build(task, language, width):
    translator = Translator(task, language)
    catalog = Catalog(language)
    for key, english in STRINGS.items():
        text = translator(english)
        if int(ask(f"Rendered width in pixels of: {text}", "<int 60 260>")) > width:
            log.info("%s overflows in %s", key, language)
            text = translator.shorten(text)
        catalog[key] = text
    return catalog


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("task", nargs="?", default="demo")
    parser.add_argument("--languages", nargs="+", default=["de", "fi", "ja"])
    parser.add_argument("--width", type=int, default=220)
    args = parser.parse_args()
    logging.basicConfig(level=logging.INFO, format="%(levelname)s %(message)s")

    for language in args.languages:
        catalog = build(args.task, language, args.width)
        write_file(f"{args.task}/locale/{language}.po", catalog.to_po())
        print(f"{language}: {len(catalog)} strings, title {catalog['login.title']!r}")


if __name__ == "__main__":
    main()
