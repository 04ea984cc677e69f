"""A bundle of roots goes to the gateway only if every certificate in it is a plain one."""

import textwrap

import pytest

from lookahead.transport.trust import sources_of

pytestmark = pytest.mark.quick

PLAIN = "-----BEGIN CERTIFICATE-----\nAAAA\n-----END CERTIFICATE-----\n"


@pytest.mark.parametrize(
    ("other", "roots"),
    [
        ("# A name\n" + PLAIN, 2 * PLAIN),
        (PLAIN.replace("CERTIFICATE", "PRIVATE KEY"), PLAIN),
        (textwrap.indent(PLAIN, "# "), None),
        (PLAIN.replace("CERTIFICATE", "TRUSTED CERTIFICATE"), None),
    ],
)
def test_the_roots_of_a_bundle(tmp_path, other, roots):
    (tmp_path / "bundle").write_text(PLAIN + other)
    (source,) = sources_of(tmp_path / "bundle")
    assert (source and source.roots) == roots
