"""A team of a real cluster, which has only an address and a token."""

import httpx

from lookahead import Client
from lookahead.core.config import load


class Team:
    def __init__(self, cluster, name):
        self.url = load(cluster.config).api_urls[0]
        self.token = cluster.command("token", "create", "--team", name).removesuffix("\n")
        self.env = {"LOOKAHEAD_URL": self.url, "LOOKAHEAD_TOKEN": self.token}

    @property
    def client(self):
        return Client(self.url, self.token)

    def http(self, method, path, **options):
        return ask(self.url + path, self.token, method, **options)


def ask(url, credential, method="GET", **options):
    headers = {"Authorization": f"Bearer {credential}"} if credential else {}
    return httpx.request(method, url, headers=headers, timeout=120, trust_env=False, verify=False, **options)
