"""One language's messages."""

from collections import UserDict


class Catalog(UserDict):
    def __init__(self, language):
        super().__init__()
        self.language = language

    def to_po(self):
        entries = (f'msgid "{key}"\nmsgstr "{text}"' for key, text in sorted(self.items()))
        return f"# Language: {self.language}\n\n" + "\n\n".join(entries)
