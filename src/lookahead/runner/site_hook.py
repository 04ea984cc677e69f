"""The `sitecustomize` of an install. That is on PYTHONPATH, where Python itself reads no .pth files."""

import os
import site
import sys
from importlib.machinery import PathFinder
from importlib.util import module_from_spec

if __name__ == "sitecustomize":
    site.addsitedir(libraries := os.path.dirname(__file__))
    elsewhere = [path for path in sys.path if path != libraries]
    hidden = PathFinder.find_spec("_sitecustomize", [libraries]) or PathFinder.find_spec(__name__, elsewhere)
    if hidden and hidden.loader:
        sys.modules[hidden.name] = module_from_spec(hidden)
        hidden.loader.exec_module(sys.modules[hidden.name])
