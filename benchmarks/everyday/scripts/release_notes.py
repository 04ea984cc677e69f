"""Write release notes from a repository's commits, and announce them."""

import os
import subprocess
import tempfile
from pathlib import Path

import httpx
from openai import OpenAI

client = OpenAI()


def git(*args, cwd=None):
    return subprocess.run(["git", *args], cwd=cwd, check=True, capture_output=True, text=True).stdout


def main():
    with tempfile.TemporaryDirectory() as checkout:
        git("clone", "--quiet", "--branch", "main", "shop.bundle", checkout)
        bullets = []
        for sha in git("log", "--reverse", "--format=%h", cwd=checkout).split():
            diff = git("show", "--stat", "--patch", sha, cwd=checkout)
            response = client.responses.create(
                model="gpt-4.1-mini", instructions="Describe this commit for users, in one line.", input=diff[:8000]
            )
            bullets.append(f"- {response.output_text.strip()} ({sha})")
            print(bullets[-1])

    changes = "\n".join(bullets)
    intro = client.responses.create(model="gpt-4.1", input=f"Introduce this release:\n{changes}").output_text
    Path("RELEASE.md").write_text(f"# Release notes\n\n{intro}\n\n{changes}\n")
    httpx.post(os.environ["WEBHOOK_URL"], json={"text": intro}).raise_for_status()


if __name__ == "__main__":
    main()
