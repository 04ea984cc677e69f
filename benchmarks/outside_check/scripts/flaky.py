import time
import urllib.error

from kit import SIZE, account, act, ask, fetch, keep

with account():
    for item in range(SIZE):
        for _ in range(3):
            try:
                page = fetch("flaky", item)
                break
            except urllib.error.HTTPError as error:
                page = keep(error.read().decode())
                time.sleep(0.1)
        print(page, ask(f"rate {item}"))
    print(act())
