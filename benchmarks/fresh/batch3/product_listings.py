"""Fill in shop listings through declarative model classes whose fields are written on first use."""

import json
import sys

from agent_tools import ask, read_file, write_file


class Generated:
    """A field that the model writes. Its prompt may refer to other fields."""

    def __init__(self, prompt, shape, parse=str):
        self.prompt, self.shape, self.parse = prompt, shape, parse

    def __set_name__(self, owner, name):
        self.name = name

    def __get__(self, listing, owner=None):
        if listing is None:
            return self
        value = listing.__dict__[self.name] = self.parse(ask(self.prompt.format(it=listing), self.shape))
        return value


class Listing:
    kinds = {}  # noqa: RUF012
    title = Generated("Title this product: {it.sheet}", "<words 5>")
    description = Generated("Describe '{it.title}' from: {it.sheet}", "<words 30>")
    tags = Generated("Search tags for: {it.sheet}", "<list 2 4>", json.loads)

    def __init_subclass__(cls, prefix, **kwargs):
        super().__init_subclass__(**kwargs)
        Listing.kinds[prefix] = cls

    def __init__(self, shop, sku):
        self.sku = sku
        self.sheet = read_file(f"{shop}/specs/{sku}.txt")

    def export(self):
        fields = [name for name in dir(type(self)) if isinstance(getattr(type(self), name), Generated)]
        return {"sku": self.sku} | {name: getattr(self, name) for name in fields}

    def __repr__(self):
        return f"<{type(self).__name__} {self.sku} {self.title!r}>"


class Garment(Listing, prefix="G"):
    fit = Generated("How does it fit? {it.sheet}", "<pick small true large>")


class Appliance(Listing, prefix="A"):
    watts = Generated("Power draw? {it.sheet}", "<int 20 2400>", int)


class Toy(Appliance, prefix="T"):
    warning = Generated("Safety warning for a {it.watts} W toy: {it.title}", "<words 10>")


def main(shop):
    feed = []
    for sku in ["G100", "A220", "G101", "T310", "A221", "G102", "T311", "A222", "G103", "G104"]:
        listing = Listing.kinds[sku[0]](shop, sku)
        feed.append(listing.export())
        print(listing, len(listing.tags), "tags")
    write_file(f"{shop}/feed.json", json.dumps(feed))


if __name__ == "__main__":
    main(sys.argv[1] if len(sys.argv) > 1 else "demo")
