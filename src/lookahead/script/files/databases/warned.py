"""Lets `sqlite3`'s warnings pass the filters, so that `script/warned.py` can issue them for the script's line."""

import warnings


def install() -> None:
    warnings.filterwarnings("always", module=rf"{__package__}\.")
