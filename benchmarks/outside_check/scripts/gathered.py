from kit import SIZE, account, act, ask, keep, words

with account():
    for page in range(SIZE):
        text = keep("".join(words(f"write {page}")))
        print(text, ask(f"check {text}"))
        if page % 3 == 2:
            print(act(page=page))
