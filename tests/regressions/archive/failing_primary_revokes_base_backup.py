"""If only a group's primary cannot write to the archive, it revokes every attempt of the standby that uploads instead, so no base backup completes.

Severity: promise
Trigger: rare fault
Promise: R6, R9, R10; continuous-backup.md: "If only a primary cannot reach the archive, a standby uploads instead after 8 to 18 s."
Expected: `archive backup` completes, as it does if all the primary's requests fail.
Got: the standby logs "another member has revoked this attempt" after each complete upload, for as long as the primary's PUT requests fail.
Cause: BaseBackupWriter::RemoveUnusedObjects() calls RemoveUnfinishedAttempts() in every round in which its own LogUploader has failed,
    whatever the error, and although another member's uploads succeed. That needs only GET and DELETE requests.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import contextlib
import http.server
import re
import subprocess
import threading
import time
import urllib.parse

import archive_support
import operator_support
import storage_support
import support

PRIMARY_NAME = "data-0-0"
STANDBY_NAMES = ("data-0-1", "data-0-2")
# Stands for the upload of a large store. It spans several rounds of the primary, which start every 2.5 s.
UPLOAD_DURATION_S = 8
BACKUP_TIMEOUT_S = 120


class Handler(http.server.BaseHTTPRequestHandler):
    """GetObject, PutObject, DeleteObject and ListObjectsV2 of one bucket, without authentication."""

    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def log_message(self, *_):
        pass

    def build_response(self, body):
        url = urllib.parse.urlsplit(self.path)
        key, objects = url.path.removeprefix("/bucket/"), self.server.objects
        if self.command in self.server.failing_methods:
            return 403, b"<Error><Code>AccessDenied</Code></Error>"
        if url.query:
            query = dict(urllib.parse.parse_qsl(url.query, keep_blank_values=True))
            prefix = query["prefix"]
            keys = {prefix + "".join(key[len(prefix):].partition("/")[:2]) for key in list(objects) if key.startswith(prefix)}
            elements = [f"<CommonPrefixes><Prefix>{key}</Prefix></CommonPrefixes>" if key.endswith("/") else f"<Contents><Key>{key}</Key></Contents>"
                        for key in sorted(keys) if key > query.get("start-after", "")]
            return 200, f"<ListBucketResult>{''.join(elements)}</ListBucketResult>".encode()
        if self.command == "GET":
            return (200, value) if (value := objects.get(key)) is not None else (404, b"<Error><Code>NoSuchKey</Code></Error>")
        if self.command == "DELETE":
            objects.pop(key, None)
            return 204, b""
        if "If-None-Match" in self.headers and key in objects:
            return 412, b"<Error><Code>PreconditionFailed</Code></Error>"
        if re.search(r"data-0/chunks/.*-0*[12]$", key):
            time.sleep(self.server.upload_duration_s / 2)
        objects[key] = body
        return 200, b""

    def handle_request(self):
        status, body = self.build_response(self.rfile.read(int(self.headers.get("Content-Length", 0))))
        self.send_response(status)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    do_GET = do_PUT = do_DELETE = handle_request


@contextlib.contextmanager
def run_endpoint(port, objects):
    server = http.server.ThreadingHTTPServer(("127.0.0.1", port), Handler)
    server.objects, server.failing_methods, server.upload_duration_s = objects, (), 0
    server.location = f"http://127.0.0.1:{port}/bucket/backups"
    server.handle_error = lambda *_: None
    threading.Thread(target=server.serve_forever, daemon=True).start()
    try:
        yield server
    finally:
        server.shutdown()


def reproduce(is_control):
    objects = {}
    with (run_endpoint(support.arguments.port + 150, objects) as endpoint, run_endpoint(support.arguments.port + 151, objects) as primary_endpoint,
          support.start_cluster(group_count=1, coordinator_count=1, event_loop_count=1) as cluster):
        credentials_file = cluster.directory / "archive.key"
        credentials_file.touch(mode=0o600)
        credentials_file.write_text("test:test-secret\n")
        location_options = [endpoint.location, "--credentials-file", credentials_file]
        cluster.run_command("down")
        # The second endpoint stands for the path from the primary's host to the same bucket.
        operator_support.write_settings(cluster.directory, archive_location=primary_endpoint.location, archive_credentials_file=str(credentials_file))
        cluster.run_command("start", PRIMARY_NAME)
        operator_support.write_settings(cluster.directory, archive_location=endpoint.location)
        cluster.run_command("up")
        archive_support.wait_for_base_backup(*location_options)
        connection = support.connect(cluster.urls[0])
        connection.execute("CREATE TABLE payments (id serial PRIMARY KEY)")
        assert support.wait_until(lambda: storage_support.get_node(cluster, PRIMARY_NAME)["state"] == "primary" or
                                  cluster.run_command("switchover", PRIMARY_NAME, check=False).returncode == 0)

        endpoint.upload_duration_s = UPLOAD_DURATION_S
        primary_endpoint.failing_methods = ("GET", "PUT", "DELETE") if is_control else ("PUT",)
        with subprocess.Popen(archive_support.build_archive_command("backup", *location_options), stdout=subprocess.DEVNULL) as process:
            start_time = time.monotonic()
            try:
                while process.poll() is None:
                    connection.execute("INSERT INTO payments DEFAULT VALUES")
                    time.sleep(0.05)
                    lines = [line for name in STANDBY_NAMES for line in storage_support.find_log_lines(cluster, name, "has revoked this attempt")]
                    if lines:
                        return [f"the primary, which cannot upload, has revoked the attempt of a standby: {lines[0]}"]
                    if time.monotonic() - start_time > BACKUP_TIMEOUT_S:
                        return [f"archive backup has not ended after {BACKUP_TIMEOUT_S} s"]
            finally:
                process.kill()
        print(f"archive backup took {time.monotonic() - start_time:.0f} s")
        return [] if process.returncode == 0 else [f"archive backup exited with {process.returncode}"]


support.run_reproduction(reproduce)
