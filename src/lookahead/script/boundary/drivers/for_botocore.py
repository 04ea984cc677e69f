"""botocore's requests are recorded as HTTP. Only its signing is left out, since a signature is good for minutes."""

from __future__ import annotations

from typing import Any

from lookahead.script.boundary.drivers.port import Hook, Port


def adapt(port: Port, auth: Any) -> None:
    @port.around(auth.SigV4Auth, "add_auth")
    def _(real: Hook, signer: Any, *args: Any, **kwargs: Any) -> Any:
        """A request that is sent again after a crash has today's time. A signed URL is data, and stays as it was."""
        if isinstance(signer, auth.SigV4QueryAuth | auth.S3SigV4PostAuth):
            return real(signer, *args, **kwargs)
        with port.aside():
            return real(signer, *args, **kwargs)
