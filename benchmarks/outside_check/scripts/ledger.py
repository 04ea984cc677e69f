import time

from kit import SIZE, account, act, ask, fetch

with account():
    for entry in range(SIZE):
        before = fetch("value", entry % 2)
        price = ask(f"price {entry}")
        act(name=str(entry % 2), value=f"v{entry}")
        if entry == 1:
            time.sleep(0.2)
        print(before, price, fetch("value", entry % 2))
