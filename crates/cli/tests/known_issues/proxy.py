"""A TCP proxy that can hold and record what it forwards."""

import contextlib
import socket
import threading

from harness import KIB, ports, start_thread


class Proxy:
    """Forwards to `target_port` while `is_forwarding` is set."""

    def __init__(self, target_port):
        self.port, self.target_port = next(ports), target_port
        self.url = f"http://127.0.0.1:{self.port}"
        self.is_forwarding = threading.Event()
        self.is_forwarding.set()
        start_thread(self.accept_connections, socket.create_server(("127.0.0.1", self.port)))

    def accept_connections(self, listener):
        while True:
            client, _ = listener.accept()
            try:
                target = socket.create_connection(("127.0.0.1", self.target_port))
            except ConnectionError:
                client.close()
                continue
            start_thread(self.forward_bytes, client, target)
            start_thread(self.forward_bytes, target, client)

    def forward_bytes(self, source, target):
        with contextlib.suppress(OSError):
            target.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while data := source.recv(64 * KIB):
                self.is_forwarding.wait()
                target.sendall(data)
        with contextlib.suppress(OSError):
            target.shutdown(socket.SHUT_WR)
