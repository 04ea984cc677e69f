"""The base install, outside the checkout. These tests need a package index."""

import shutil
import subprocess
import sys
from pathlib import Path

import pytest
from support.scripts import overlap

ROOT = Path(__file__).parents[2]
SCRIPT = """
    import json, os, urllib.request
    from lookahead import tool

    @tool(prefetch=True)
    def ask(prompt):
        body = json.dumps({"messages": [{"role": "user", "content": prompt}]}).encode()
        headers = {"Authorization": "Bearer " + os.environ["AGENT_RUN"]}
        request = urllib.request.Request(os.environ["OPENAI_BASE_URL"] + "/chat/completions", body, headers)
        with urllib.request.urlopen(request) as response:
            return json.load(response)["choices"][0]["message"]["content"]

    for number in range(8):
        print(ask(f"Question {number}"))
"""


def check(*command, cwd=None):
    done = subprocess.run(list(map(str, command)), cwd=cwd, capture_output=True, text=True)
    assert done.returncode == 0, done.stdout + done.stderr


def wheel(source):
    check(sys.executable, "-m", "pip", "wheel", "--no-deps", "--wheel-dir", source.parent, source)
    return next(source.parent.glob("*.whl"))


def git_url(source):
    check("git", "init", cwd=source)
    check("git", "add", ".", cwd=source)
    check("git", "-c", "user.name=test", "-c", "user.email=test@example.org", "commit", "-m", "All", cwd=source)
    return f"git+{source.as_uri()}"


@pytest.mark.parametrize("package", [wheel, git_url])
def test_it_installs_and_speeds_up_a_script(scripts, tmp_path, package):
    source, venv = tmp_path / "source", tmp_path / "venv"
    shutil.copytree(ROOT / "src", source / "src", ignore=shutil.ignore_patterns("__pycache__"))
    for name in ("pyproject.toml", "README.md", ".gitignore"):
        shutil.copy(ROOT / name, source)
    check(sys.executable, "-m", "venv", "--without-pip", venv)
    check(sys.executable, "-m", "pip", "--python", venv / "bin" / "python", "install", package(source))
    shutil.rmtree(source)
    assert list(venv.glob("lib/*/site-packages/lookahead/py.typed"))

    installed, script = {"program": [venv / "bin" / "lookahead"]}, scripts.write(SCRIPT)
    ahead = scripts.ahead(script, together=3, **installed)
    assert (ahead.code, ahead.stdout) == (0, scripts.plain(script).stdout), ahead.stderr
    assert overlap(scripts.calls(ahead)) >= 3
    assert "8 calls prefetched" in scripts.cli("explain", **installed).stdout

    assert "cluster" in scripts.cli("--help", **installed).stdout
    refused = scripts.cli("cluster", "up", "--dir", "c", **installed)
    assert refused.code == 2 and "[cluster]" in refused.stderr and "Traceback" not in refused.stderr

    (scripts.folder / ".gitignore").write_text("*.log\n")
    packing = f"import lookahead; lookahead.Client().pack({str(script)!r})"
    assert scripts.cli("-c", packing, program=[venv / "bin" / "python"]).code == 0
    scripts.cli("cluster", "init", "--tls", "--dir", tmp_path / "far")
    refused = scripts.cli("submit", "--cluster", tmp_path / "far", script, **installed)
    assert refused.code == 69 and "Traceback" not in refused.stderr  # It has all that TLS needs, and no gateway runs.
