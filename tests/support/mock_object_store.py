"""An S3 bucket on loopback whose deviations and failures a test controls."""

import contextlib
import http.server
import threading
import urllib.parse
from xml.sax.saxutils import escape

from support.archive import Archive

PAGE_SIZE = 3


class Handler(http.server.BaseHTTPRequestHandler):
    """GetObject, PutObject, DeleteObject and ListObjectsV2, without authentication."""

    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def log_message(self, *_):
        pass

    def list_objects(self, query):
        prefix = query["prefix"]
        start_key = query.get("continuation-token", query.get("start-after", ""))
        keys = sorted({prefix + "".join(key[len(prefix):].partition("/")[:2])
                       for key in list(self.server.objects)
                       if key.startswith(prefix) and key > start_key})
        elements = [f"<CommonPrefixes><Prefix>{escape(key)}</Prefix></CommonPrefixes>"
                    if key.endswith("/") else f"<Contents><Key>{escape(key)}</Key></Contents>"
                    for key in keys[:PAGE_SIZE]]
        if len(keys) > PAGE_SIZE:
            elements.append("<IsTruncated>true</IsTruncated>")
            if self.server.sends_tokens:
                token = escape(keys[PAGE_SIZE - 1])
                token += "~" * token.endswith("/")
                elements.append(f"<NextContinuationToken>{token}</NextContinuationToken>")
        return f"<ListBucketResult>{''.join(elements)}</ListBucketResult>".encode()

    def build_response(self, body):
        url = urllib.parse.urlsplit(self.path)
        key = url.path.removeprefix("/bucket/")
        objects = self.server.objects
        if url.query:
            query = dict(urllib.parse.parse_qsl(url.query, keep_blank_values=True))
            return 200, self.list_objects(query)
        if self.command == "GET":
            content = objects.get(key)
            return (200, content) if content else (404, b"<Error><Code>NoSuchKey</Code></Error>")
        if self.command == "DELETE":
            objects.pop(key, None)
            return 204, b""
        if not self.server.admit_write(key):
            return 503, b"<Error><Code>SlowDown</Code></Error>"
        if "If-None-Match" in self.headers and key in objects and self.server.has_conditions:
            return 412, b"<Error><Code>PreconditionFailed</Code></Error>"
        objects[key] = body
        return 200, b""

    def handle_request(self):
        size = int(self.headers.get("Content-Length", 0))
        status, body = self.build_response(self.rfile.read(size))
        self.send_response(status)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    do_GET = do_PUT = do_DELETE = handle_request


@contextlib.contextmanager
def run_mock_object_store(directory):
    """Yields the server and its Archive. The server's attributes select the behavior."""
    credentials_file = directory / "credentials"
    credentials_file.touch(mode=0o600)
    credentials_file.write_text("archiver:secret\n")
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        server.objects = {}
        server.sends_tokens = server.has_conditions = True
        server.admit_write = lambda key: True
        server.handle_error = lambda *_: None  # A killed node resets its connections.
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield server, Archive(f"http://127.0.0.1:{server.server_port}/bucket",
                                  "--credentials-file", credentials_file)
        finally:
            server.shutdown()
