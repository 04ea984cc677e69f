"""A retry gives one account's lookup and side effect the earlier run's results for ANOTHER account, key or partition. Nothing is sent. Exit 0.

Severity: wrong answer and lost side effect in plain use.
Trigger: requests that differ only in `Authorization`, a header such as `X-Partition-Key`, or `?key=<hash>`. The script fails at the third
    customer, and is retried with the first two taken off its list. The control names the customer in the path too.
Cause: script/heir.py matches by `replay_digest_of`, which leaves those out. A resume checks them apart (`rotation.check_keys`, `targets`), a retry never.
Fix: give the items a digest of the account and of the keys, and compare it.
"""

from common import *

SCRIPT = """
for name in %r:
    assert name != os.environ.get("FAIL")
    secret, path = name * 8 + "0123456789abcdef", name * %r
    print(name, call("/balance" + path, %s=secret)[0], call("/close" + path, "{}", %s=secret)[0])
"""
bad = False
for header in "Authorization", "X_Partition_Key":
    lab = Lab(SCRIPT % ("abc", CONTROL, header, header))
    need((first := lab.run("--prefetch", "GET */balance*", FAIL="c")).code == 1, first)
    lab.write(SCRIPT % ("c", CONTROL, header, header))
    print(header, second := lab.retry(), lab.log[4:])
    bad |= second.code != 75 and second.out != "c c c\n"
sys.exit(int(bad))
