"""The `sitecustomize` of an install. That is on PYTHONPATH, where Python itself reads no .pth files."""

import os
import site
import sys
from importlib.machinery import PathFinder
from importlib.util import module_from_spec, spec_from_file_location

if __name__ == "sitecustomize":
    libraries = os.path.dirname(os.path.dirname(__file__))
    site.addsitedir(libraries)
    if os.path.isfile(beside := os.path.join(libraries, "sitecustomize.py")):
        hidden = spec_from_file_location(__name__, beside)
    else:
        hidden = PathFinder.find_spec(__name__, [path for path in sys.path if path != libraries])
    if hidden and hidden.loader:
        hidden.loader.exec_module(module_from_spec(hidden))
