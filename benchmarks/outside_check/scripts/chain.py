from kit import SIZE, account, ask

with account():
    draft = "start"
    for turn in range(SIZE):
        draft = ask(f"revise {turn} {draft}")
        print(turn, draft)
