from kit import SIZE, account, act, ask, fetch

with account():
    notes = []
    for topic in range(2 * SIZE):
        page = fetch("search", topic)
        notes.append(ask(f"read {topic} {page}"))
    print(act(summary=ask(f"sum up {notes}")))
