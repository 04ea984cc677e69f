from collections import Counter

from kit import SIZE, account, act, ask

with account():
    for motion in range(1 + SIZE // 3):
        ballots = [ask(f"vote on {motion}") for _ in range(7)]
        winner = Counter(ballot.split()[1] for ballot in ballots).most_common(1)[0][0]
        print(motion, ballots, act(winner=winner))
