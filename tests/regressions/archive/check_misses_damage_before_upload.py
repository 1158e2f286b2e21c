"""`archive check` accepts a base backup whose files were damaged before their upload, as 3f5e11b6 can write it.

Severity: promise
Trigger: rare fault
Promise: R7, R10; continuous-backup.md: `archive check` "prints each gap or damaged object".
Expected: exit status 1 for a flipped bit in a table file, the MANIFEST or CURRENT, each of which fails a restore.
Got: "The archive is intact."
Cause: the check verified only the checksum of each chunk, which is computed at the upload.
"""

import ctypes
import re

import archive_support
import support

ZSTD_CHECKSUM_PARAMETER = 201
BUFFER_SIZE = 16 << 20
# Each matches only in a chunk of that kind of file. A bit of the match's last byte is flipped.
PATTERNS = {"table file": rb"block\.based\.table\.[a-z]", "MANIFEST": rb"\x01\x1aleveldb\.BytewiseComparator", "CURRENT": rb"MANIFEST-\d+"}

zstd = ctypes.CDLL("libzstd.so.1")
zstd.ZSTD_createCCtx.restype = ctypes.c_void_p


def decompress_object(frame):
    buffer = ctypes.create_string_buffer(BUFFER_SIZE)
    size = zstd.ZSTD_decompress(buffer, ctypes.c_size_t(BUFFER_SIZE), frame, ctypes.c_size_t(len(frame)))
    assert size > 0
    return bytearray(buffer.raw[:size])


def compress_object(contents):
    buffer = ctypes.create_string_buffer(BUFFER_SIZE)
    context = ctypes.c_void_p(zstd.ZSTD_createCCtx())
    zstd.ZSTD_CCtx_setParameter(context, ZSTD_CHECKSUM_PARAMETER, 1)
    size = zstd.ZSTD_compress2(context, buffer, ctypes.c_size_t(BUFFER_SIZE), bytes(contents), ctypes.c_size_t(len(contents)))
    assert size > 0
    return buffer.raw[:size]


def reproduce(is_control):
    with archive_support.start_archived_cluster(archive_interval_ms=100) as (source, location):
        support.connect(source.urls[0]).execute("CREATE TABLE payments AS SELECT generate_series(1, 1000) AS id")
        archive_support.run_archive_command("backup", location)
        source.run_command("down")
        violations = []
        for kind, pattern in PATTERNS.items():
            path = next(path for path in location.glob(f"*/data-0/chunks/{2:020}-*") if re.search(pattern, decompress_object(path.read_bytes())))
            frame = path.read_bytes()
            contents = decompress_object(frame)
            contents[re.search(pattern, contents).end() - 1] ^= 0 if is_control else 1
            path.write_bytes(compress_object(contents))
            result = archive_support.run_archive_command("check", location, check=False)
            if not (result.returncode == 0 if is_control else "the checkpoint of data-0 is damaged" in result.stdout):
                violations.append(f"{kind}: archive check exits with {result.returncode}: {result.stdout.splitlines()[-1]}")
            path.write_bytes(frame)
        return violations


support.run_reproduction(reproduce)
