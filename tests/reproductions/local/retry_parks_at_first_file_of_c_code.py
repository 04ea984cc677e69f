"""A retry parks as C code writes a file that the earlier run never came to.

Trigger: the earlier run had written another file to that folder, outside its own. The control leaves that out.
"""

import tempfile

from common import *

with tempfile.TemporaryDirectory() as out:
    lab = Lab(f"""
import pathlib, pyarrow, pyarrow.parquet
{CONTROL} or pathlib.Path("{out}/raw.json").write_text("raw")
call("/orders", "{{}}")
assert not os.environ.get("FAIL")
pyarrow.parquet.write_table(pyarrow.table(dict(a=[1])), "{out}/table.parquet")
""")
    need((first := lab.run(FAIL="1")).code == 1, first)
    print(second := lab.retry())
sys.exit(int((second.code, len(lab.log)) != (0, 1)))
