"""PostgreSQL, MySQL, Redis, SMTP, gRPC and a bare TCP sink on loopback, each with a view of what it was sent."""

import contextlib
import glob
import os
import shutil
import socket
import socketserver
import ssl
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import grpc
import pymysql
import redis
import trustme
from aiosmtpd.controller import Controller
from aiosmtpd.smtp import AuthResult

from support.replicas import free_port
from support.waiting import wait_until


def _is_listening(port):
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0


@contextlib.contextmanager
def _program(command, port, **how):
    with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, **how) as process:
        try:
            wait_until(lambda: _is_listening(port))
            yield
        finally:
            process.kill()


@contextlib.contextmanager
def redis_server(folder):
    port = free_port()
    command = ["redis-server", "--bind", "127.0.0.1", "--port", str(port), "--save", ""]
    with _program(command, port, cwd=folder), redis.Redis("127.0.0.1", port) as client:
        client.port = port
        yield client


@contextlib.contextmanager
def mysql_server(folder):
    """MariaDB's or MySQL's, whichever is installed."""
    port, program = free_port(), shutil.which("mysqld", path=os.environ["PATH"] + ":/usr/sbin")
    options = [program, "--no-defaults", f"--datadir={folder}", *["--user=root"] * (os.getuid() == 0)]
    options.append(f"--tmpdir={folder}")  # A server that starts deletes the temporary tables of any other there.
    if b"MariaDB" in subprocess.check_output([program, "--version"]):
        for tables in glob.glob("/usr/share/m*/m*_system_tables.sql")[:1]:  # Stored procedures need them.
            text = "create database mysql;\nuse mysql;\n" + Path(tables).read_text()
            subprocess.run([*options, "--bootstrap"], input=text, text=True, capture_output=True, check=True)
        options.append("--skip-grant-tables")
    else:
        subprocess.run([*options, "--initialize-insecure"], check=True, capture_output=True)
        options.append("--mysqlx=off")
    with (
        _program([*options, "--bind-address=127.0.0.1", f"--port={port}", "--socket=s"], port, cwd=folder),
        pymysql.connect(host="127.0.0.1", port=port, user="root", autocommit=True) as connection,
    ):
        yield connection


@contextlib.contextmanager
def smtp_server():
    """It takes mail only over TLS, and from the user `me`."""
    mails, context = [], ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
    trustme.CA().issue_cert("localhost").configure_cert(context)

    class Handler:
        async def handle_RCPT(self, server, session, envelope, address, options):
            if address.startswith("nobody"):
                return "550 No such user"
            envelope.rcpt_tos.append(address)
            return "250 OK"

        async def handle_DATA(self, server, session, envelope):
            mails.append(envelope.content.decode().strip())
            return "250 OK"

    server = Controller(
        Handler(),
        "127.0.0.1",
        free_port(),
        server_hostname="mail.test",
        tls_context=context,
        require_starttls=True,
        auth_required=True,
        authenticator=lambda *given: AuthResult(success=given[-1].login == b"me", handled=False),
    )
    server.start()
    try:
        yield server.port, mails
    finally:
        server.stop()


@contextlib.contextmanager
def grpc_server():
    heard = []

    def add(request, context):
        heard.append(request.decode())
        context.set_trailing_metadata([("count", str(len(heard)))])
        if request == b"bad":
            context.abort(grpc.StatusCode.INVALID_ARGUMENT, "no good")
        return b"%d" % len(heard)

    def spell(request, context):
        heard.append(request.decode())
        yield from (bytes([letter]) for letter in request)

    handlers = {
        "add": grpc.unary_unary_rpc_method_handler(add),
        "spell": grpc.unary_stream_rpc_method_handler(spell),
        "join": grpc.stream_unary_rpc_method_handler(lambda requests, context: add(b"".join(requests), context)),
    }
    server = grpc.server(ThreadPoolExecutor(2), [grpc.method_handlers_generic_handler("test", handlers)])
    port = server.add_insecure_port("127.0.0.1:0")
    server.start()
    try:
        yield port, heard
    finally:
        server.stop(0).wait()


@contextlib.contextmanager
def sink():
    """Keeps each line that it is sent, and answers with an empty HTTP response."""
    heard = []

    class Handler(socketserver.StreamRequestHandler):
        def handle(self):
            with contextlib.suppress(OSError):
                for line in self.rfile:
                    heard.append(line.decode().strip())
                    self.wfile.write(b"HTTP/1.0 200 OK\r\nContent-Length: 0\r\n\r\n")

    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), Handler) as server:
        server.daemon_threads = True
        threading.Thread(target=server.serve_forever, args=[0.02], daemon=True).start()
        try:
            yield server.server_address[1], heard
        finally:
            server.shutdown()
