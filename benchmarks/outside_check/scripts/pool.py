from concurrent.futures import ThreadPoolExecutor

from kit import SIZE, account, act, complete, keep

with account(), ThreadPoolExecutor(3) as pool:
    for wave in range(2):
        answers = list(pool.map(complete, [f"wave {wave} part {part}" for part in range(SIZE)]))
        print([keep(answer) for answer in answers], act(wave=wave))
