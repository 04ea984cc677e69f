"""A package to install with no network."""

import zipfile


def greeting(folder):
    """Returns the wheel of a module with TEXT = 'hello', and the variables that make uv look there alone."""
    wheel = folder / "greeting-1.0-py3-none-any.whl"
    with zipfile.ZipFile(wheel, "w") as archive:
        archive.writestr("greeting.py", "TEXT = 'hello'")
        archive.writestr("greeting-1.0.dist-info/METADATA", "Metadata-Version: 2.1\nName: greeting\nVersion: 1.0\n")
        archive.writestr(
            "greeting-1.0.dist-info/WHEEL", "Wheel-Version: 1.0\nRoot-Is-Purelib: true\nTag: py3-none-any\n"
        )
        archive.writestr("greeting-1.0.dist-info/RECORD", "")
    return wheel, {"UV_FIND_LINKS": str(folder), "UV_OFFLINE": "1", "UV_NO_CACHE": "1"}
