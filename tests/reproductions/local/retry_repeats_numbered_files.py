"""A retry writes the earlier run's files again, under the next free numbers.

Trigger: the script looks for the first name that is free. The control takes each item's own number.
"""

from common import *

lab = Lab(f"""
for item in range(2):
    number = item
    while not {CONTROL} and os.path.exists(f"result{{number}}.txt"):
        number += 1
    with open(f"result{{number}}.txt", "w") as file:
        file.write(str(item))
assert not os.environ.get("FAIL")
print(sum(name.startswith("result") for name in os.listdir()))
""")
need((first := lab.run(FAIL="1")).code == 1, first)
print(second := lab.retry())
sys.exit(int(second.code != 75 and second.out.strip() != "2"))
