"""Packages to install with no network."""

import inspect
import zipfile


def build_wheel(folder, name, source, entry_points="", version="1.0"):
    """Returns the wheel of one module."""
    wheel, info = folder / f"{name}-{version}-py3-none-any.whl", f"{name}-{version}.dist-info"
    with zipfile.ZipFile(wheel, "w") as archive:
        archive.writestr(f"{name}.py", source)
        archive.writestr(f"{info}/METADATA", f"Metadata-Version: 2.1\nName: {name}\nVersion: {version}\n")
        archive.writestr(f"{info}/WHEEL", "Wheel-Version: 1.0\nRoot-Is-Purelib: true\nTag: py3-none-any\n")
        archive.writestr(f"{info}/entry_points.txt", entry_points)
        archive.writestr(f"{info}/RECORD", "")
    return wheel


# The source of a build backend for a project of one module. Format it with that module's `name`.
BACKEND = f"""
import pathlib, zipfile
{inspect.getsource(build_wheel).replace("build_wheel", "build").replace("{", "{{").replace("}", "}}")}
def build_wheel(folder, *settings, **more):
    return build(pathlib.Path(folder), "{{name}}", pathlib.Path("{{name}}.py").read_text()).name
"""


def greeting(folder):
    """Returns the wheel of a module with TEXT = 'hello', and the variables that make uv look there alone."""
    wheel = build_wheel(folder, "greeting", "TEXT = 'hello'")
    return wheel, {"UV_FIND_LINKS": str(folder), "UV_OFFLINE": "1", "UV_NO_CACHE": "1"}
