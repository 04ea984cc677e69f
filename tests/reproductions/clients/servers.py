"""A mail server and a gRPC server on loopback, for the scripts in this folder."""

from concurrent.futures import ThreadPoolExecutor

from common import free_port


def mail(lab):
    """Sets SMTP_PORT. Returns the list of each delivered mail's recipients."""
    from aiosmtpd.controller import Controller

    delivered = []

    class Handler:
        async def handle_DATA(self, server, session, envelope):
            delivered.append(list(envelope.rcpt_tos))
            return f"250 queued as Q{len(delivered)}"

    server = Controller(Handler(), hostname="127.0.0.1", port=(port := free_port()))
    server.start()
    lab.callback(server.stop)
    lab.env["SMTP_PORT"] = str(port)
    return delivered


def streams(lab, **methods):
    """Sets GRPC. Each method is a generator function, served as /S/NAME."""
    import grpc

    server = grpc.server(ThreadPoolExecutor(4))
    handlers = {name: grpc.unary_stream_rpc_method_handler(method) for name, method in methods.items()}
    server.add_generic_rpc_handlers([grpc.method_handlers_generic_handler("S", handlers)])
    lab.env["GRPC"] = f"127.0.0.1:{server.add_insecure_port('127.0.0.1:0')}"
    server.start()
    lab.callback(server.stop, 0)
