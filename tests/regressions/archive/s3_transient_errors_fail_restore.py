"""A restore from S3 fails at a 503 SlowDown that lasts 0.3 s, and at one 409 or 400 response that S3 documents as retryable.

Open: see the known issues in README.md.
Severity: promise
Trigger: ordinary fault
Promise: R6, R8 with an S3 location. The S3 API asks for retries with exponential backoff after 503 SlowDown, and for a retry after
    409 ConditionalRequestConflict (concurrent conditional writes, as from the hosts of one restore) and 400 RequestTimeout.
Expected: each restore succeeds.
Got: each exits with 1. All three attempts after a 503 fall within the 0.3 s. A repeated restore downloads everything again, and
    reads two objects per group for each second of log, so a long one rarely avoids such a response.
Cause: src/archive/s3/s3_store.cc:122, SendWithRetries(), has no delay between its 3 attempts, and ClassifyError() (line 63) retries only
    statuses from 500 on. From reading: UploadFiles() in src/archive/base_backup_writer.cc fails in the same way. It then starts the
    group's whole base backup again, and the failed attempt's chunks stay until that backup's number expires.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import contextlib
import http.server
import threading
import time
import urllib.parse
import uuid
from xml.sax.saxutils import escape

import archive_support
import support

PAGE_SIZE = 5
THROTTLE_DURATION_S = 0.3


class Handler(http.server.BaseHTTPRequestHandler):
    """GetObject, PutObject, DeleteObject and ListObjectsV2 of one bucket, without authentication."""

    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def log_message(self, *_):
        pass

    def send_body(self, status, body=b""):
        self.send_response(status)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    def send_error_code(self, status, code):
        self.send_body(status, f"<Error><Code>{code}</Code></Error>".encode())

    def list_objects(self, query):
        prefix = query["prefix"]
        start = query.get("continuation-token", query.get("start-after", ""))
        names = {"".join(key[len(prefix):].partition("/")[:2]) for key in list(self.server.objects) if key.startswith(prefix)}
        keys = sorted(prefix + name for name in names if prefix + name > start)
        elements = [f"<CommonPrefixes><Prefix>{escape(key)}</Prefix></CommonPrefixes>" if key.endswith("/")
                    else f"<Contents><Key>{escape(key)}</Key></Contents>" for key in keys[:PAGE_SIZE]]
        if len(keys) > PAGE_SIZE:
            elements.append(f"<NextContinuationToken>{escape(keys[PAGE_SIZE - 1])}</NextContinuationToken>")
        self.send_body(200, f"<ListBucketResult>{''.join(elements)}</ListBucketResult>".encode())

    def handle_request(self):
        url = urllib.parse.urlsplit(self.path)
        key = url.path.removeprefix("/bucket/")
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        objects = self.server.objects
        if error := self.server.select_error(self.command, key):
            self.send_error_code(*error)
        elif url.query:
            self.list_objects(dict(urllib.parse.parse_qsl(url.query, keep_blank_values=True)))
        elif self.command == "GET":
            self.send_body(200, objects[key]) if key in objects else self.send_error_code(404, "NoSuchKey")
        elif self.command == "DELETE":
            objects.pop(key, None)
            self.send_body(204)
        elif "If-None-Match" in self.headers and key in objects:
            self.send_error_code(412, "PreconditionFailed")
        else:
            objects[key] = body
            self.send_body(200)

    do_GET = do_PUT = do_DELETE = handle_request


@contextlib.contextmanager
def run_object_store(port):
    server = http.server.ThreadingHTTPServer(("127.0.0.1", port), Handler)
    server.objects = {}
    server.select_error = lambda method, key: None
    server.handle_error = lambda *_: None
    threading.Thread(target=server.serve_forever, daemon=True).start()
    try:
        yield server
    finally:
        server.shutdown()


def build_fault(expected_method, key_part, status, code, duration_s):
    """Returns a select_error that fails the first matching request, and all requests in the next duration_s."""
    end_time = None

    def select_error(method, key):
        nonlocal end_time
        if end_time is None and method == expected_method and key_part in key:
            end_time = time.monotonic() + duration_s
            return status, code
        return (status, code) if end_time is not None and time.monotonic() < end_time else None

    return select_error


def reproduce(is_control):
    port = support.arguments.port + 150
    location = f"http://127.0.0.1:{port}/bucket/backups"
    with run_object_store(port) as server, support.start_cluster(group_count=1, coordinator_count=1, event_loop_count=1) as source:
        credentials_file = source.directory / "archive.key"
        credentials_file.touch(mode=0o600)
        credentials_file.write_text(f"test:{uuid.uuid4().hex}\n")
        credentials_option = ["--credentials-file", credentials_file]
        source.apply_settings(archive_location=location, archive_credentials_file=str(credentials_file))
        archive_support.wait_for_base_backup(location, *credentials_option)
        support.connect(source.urls[0]).execute("CREATE TABLE entries AS SELECT 1 AS id")
        time.sleep(archive_support.UPLOAD_DELAY_S)
        source.run_command("down")

        violations = []
        for fault in [("GET", "data-0/log/", 503, "SlowDown", THROTTLE_DURATION_S),
                      ("PUT", "/origin", 409, "ConditionalRequestConflict", 0),
                      ("PUT", "id-ranges/", 400, "RequestTimeout", 0)]:
            if not is_control:
                server.select_error = build_fault(*fault)
            try:
                with archive_support.start_restored_cluster(location, *credentials_option, "--latest") as restored:
                    rows = support.connect(restored.urls[0]).execute("SELECT id FROM entries").fetchall()
                if rows != [(1,)]:
                    violations.append(f"after {fault[3]}, the restored table has {rows}, expected [(1,)]")
            except RuntimeError as error:
                violations.append(f"after {fault[3]}: {str(error).splitlines()[-1]}")
        return violations


support.run_reproduction(reproduce)
