"""A retry parks at a side effect of the same account, since its token is new.

Trigger: a token that is made in each attempt. The control keeps one token.
"""

from common import *

lab = Lab(f"""
call("/orders", "{{}}", Authorization="Bearer %s" % ({CONTROL} or time.time_ns()))
assert not os.environ.get("FAIL")
""")
need((first := lab.run(FAIL="1")).code == 1, first)
print(second := lab.retry())
sys.exit(int((second.code, len(lab.log)) != (0, 1)))
