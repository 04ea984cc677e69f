from kit import SIZE, account, act, ask

IS_MENDED = False

with account():
    for item in range(SIZE):
        print(ask(f"grade {item}"), act(item=item))
        if item == SIZE // 2 and not IS_MENDED:
            raise ValueError("a bug that the retry mends")
