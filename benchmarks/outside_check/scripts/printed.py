from kit import SIZE, account, act, keep, words

with account():
    for page in range(1 + SIZE // 2):
        text = ""
        for word in words(f"tell {page}"):
            print(word, end="", flush=True)
            text += word
        print()
        keep(text)
    print(act())
