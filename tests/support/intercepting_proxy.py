"""A loopback proxy between a test's clients and its server, which alters what the clients send."""

import contextlib
import socket
import socketserver
import threading
import urllib.parse


class InterceptingProxy(socketserver.ThreadingTCPServer):
    """Calls intercept(data) for each chunk from a client, and forwards the bytes that it returns.

    If it returns DROP_REQUEST, the connection closes. If it returns DROP_RESPONSE, the chunk is
    forwarded, and the connection closes instead of delivering the server's next chunk.
    """

    DROP_REQUEST = object()
    DROP_RESPONSE = object()
    daemon_threads = True
    request_queue_size = 128

    def __init__(self, server_url, intercept):
        super().__init__(("127.0.0.1", 0), ProxyConnection)
        parts = urllib.parse.urlsplit(server_url)
        self.upstream_address = (parts.hostname, parts.port)
        self.intercept = intercept
        netloc = f"{parts.netloc.rpartition('@')[0]}@127.0.0.1:{self.server_address[1]}"
        self.url = parts._replace(netloc=netloc, query="sslmode=disable").geturl()

    def __enter__(self):
        threading.Thread(target=self.serve_forever, args=(0.02,)).start()
        return self

    def __exit__(self, *exception):
        self.shutdown()
        self.server_close()


class ProxyConnection(socketserver.BaseRequestHandler):
    should_drop_response = False

    def handle(self):
        with socket.create_connection(self.server.upstream_address) as upstream:
            for stream in (upstream, self.request):
                stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            responder = threading.Thread(target=self.forward_responses, args=(upstream,))
            responder.start()
            with contextlib.suppress(OSError):
                self.forward_requests(upstream)
            with contextlib.suppress(OSError):
                upstream.shutdown(socket.SHUT_RDWR)
            responder.join()

    def forward_requests(self, upstream):
        while data := self.request.recv(65536):
            action = self.server.intercept(data)
            if action is InterceptingProxy.DROP_REQUEST:
                return
            self.should_drop_response = action is InterceptingProxy.DROP_RESPONSE
            upstream.sendall(data if self.should_drop_response else action)

    def forward_responses(self, upstream):
        with contextlib.suppress(OSError):
            while (data := upstream.recv(65536)) and not self.should_drop_response:
                self.request.sendall(data)
        with contextlib.suppress(OSError):
            self.request.shutdown(socket.SHUT_RDWR)
