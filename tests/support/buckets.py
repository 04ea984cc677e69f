"""A real S3-compatible server, SeaweedFS, on the loopback interface."""

import json
import os
import signal
import subprocess
import urllib.request
from pathlib import Path

from botocore.auth import S3SigV4Auth
from botocore.awsrequest import AWSRequest
from botocore.credentials import Credentials
from obstore.store import S3Store

from lookahead.cluster import archive_copy
from lookahead.core.config import ObjectStore
from lookahead.store import holds
from support.replicas import free_port
from support.waiting import wait_until

_SERVICES = ("master", "volume", "filer", "s3")
_UNTIL_INPUT_ENDS = '"$@" & read -r _; kill -KILL $!; wait'  # So that it does not outlive a test run that is killed.


class BucketServer:
    def __init__(self, folder):
        folder.mkdir(exist_ok=True)
        self._folder, self._process = folder, None
        self._ports = {f"{service}.port{kind}": free_port() for service in _SERVICES for kind in ("", ".grpc")}
        self.settings = ObjectStore(f"http://127.0.0.1:{self._ports['s3.port']}", "runs", "tester", "a secret")
        keys = {"accessKey": self.settings.access_key_id, "secretKey": self.settings.secret_access_key}
        user = {"name": "tester", "credentials": [keys], "actions": ["Admin", "Read", "Write", "List"]}
        (folder / "s3.json").write_text(json.dumps({"identities": [user]}))
        self.start()

    def start(self):
        options = ["-dir=.", "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-s3", "-s3.config=s3.json", "-s3.port.iceberg=0"]
        options += ["-master.telemetry=false", f"-master.telemetry.url={self.settings.endpoint}"]
        options += ["-filer.localSocket=filer.sock", "-s3.localSocket=s3.sock"]
        options += ["-master.volumeSizeLimitMB=256", "-volume.max=100"]
        options += [f"-{name}={port}" for name, port in self._ports.items()]
        with open(self._folder / "log", "a") as log:
            command = ["sh", "-c", _UNTIL_INPUT_ENDS, "sh", "weed", "-logtostderr", "server", *options]
            self._process = subprocess.Popen(
                command, cwd=self._folder, stdin=subprocess.PIPE, stdout=log, stderr=log, process_group=0
            )
        wait_until(lambda: self._put("runs") in (200, 409) and self._put("runs/ready", b"x" * 5000) == 200, 120)

    def _put(self, path, data=b""):
        request = AWSRequest("PUT", f"{self.settings.endpoint}/{path}", {"Content-Type": "text/plain"}, data)
        credentials = Credentials(self.settings.access_key_id, self.settings.secret_access_key)
        S3SigV4Auth(credentials, "s3", self.settings.region).add_auth(request)
        try:
            signed = urllib.request.Request(request.url, data, dict(request.headers), method="PUT")
            with urllib.request.urlopen(signed, timeout=30) as response:
                return response.status
        except OSError as error:
            return getattr(error, "code", None)

    def freeze(self):
        os.killpg(self._process.pid, signal.SIGSTOP)

    def thaw(self):
        os.killpg(self._process.pid, signal.SIGCONT)

    def close(self):
        if self._process.poll() is None:
            self.thaw()
            self._process.communicate(b"\n")
            for service in _SERVICES:
                Path(f"/tmp/seaweedfs-{service}-grpc-{self._ports[f'{service}.port.grpc']}.sock").unlink(True)


def client_of(settings):
    """A client that goes around the product."""
    return S3Store(**settings._asdict(), client_options={"allow_http": True})


def names_in(settings):
    """The names of all objects but the stores' holds and the archive's copy."""
    names = (each["path"] for each in client_of(settings).list().collect())
    return sorted(name for name in names if not name.startswith((holds.FOLDER, archive_copy.FOLDER)))


def as_toml(settings):
    return "\n[object_store]\n" + "".join(f'{name} = "{value}"\n' for name, value in settings._asdict().items())
