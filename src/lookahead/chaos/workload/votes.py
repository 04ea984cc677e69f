"""One truly random call, seven times. After STOP votes it waits until the file GO exists."""

import os
import sys
import time

from witness import ask

stop, go = int(sys.argv[1]), sys.argv[2]
for number in range(8):
    while number == stop and not os.path.exists(go):
        time.sleep(0.1)
    if number < 7:
        print(ask("vote"), flush=True)
