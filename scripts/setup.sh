# Sourced by the other scripts. Moves to the top of the checkout, and defines `install_lookahead EXTRAS`.
# PYTHON chooses the interpreter for a new virtual environment, and VENV its folder. PINS names a constraints file.
set -euo pipefail
cd "$(dirname "${BASH_SOURCE[0]}")/.."
VENV=${VENV:-.venv}

fail() {
    echo "$0: $*" >&2
    exit 1
}

install_lookahead() {
    local python=${PYTHON:-python3} stamp=$VENV/.installed-$1
    if [ ! -x "$VENV/bin/pip" ]; then
        "$python" -c 'import sys; sys.exit(sys.version_info < (3, 11))' ||
            fail "lookahead needs Python 3.11 or later: install one, and name it in PYTHON"
        "$python" -m venv "$VENV" ||
            fail "cannot make a virtual environment: on Debian and Ubuntu, run 'sudo apt-get install python3-venv'"
    fi
    if ! cat pyproject.toml ${PINS:+"$PINS"} | cmp -s - "$stamp"; then
        echo "Installing lookahead with its extras ($1) in $VENV" >&2
        local install=("$VENV/bin/python" -m pip install --quiet --disable-pip-version-check)
        if [ -n "${PINS:-}" ]; then # uv is much faster, but does not read a user's pip.conf.
            "${install[@]}" --constraint "$PINS" uv
            install=("$VENV/bin/python" -m uv pip install --quiet --link-mode copy --compile-bytecode --constraint "$PINS")
        fi
        "${install[@]}" --editable ".[$1]"
        cat pyproject.toml ${PINS:+"$PINS"} >"$stamp"
    fi
    PATH=$(cd "$VENV/bin" && pwd):$PATH
}
