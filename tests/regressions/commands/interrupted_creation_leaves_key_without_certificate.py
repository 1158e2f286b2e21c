"""If `archive restore` fails between writing server.key and server.crt, each repetition into that directory fails.

Severity: needless failure
Trigger: a full disk, or a crash of the command
Promise: R8; continuous-backup.md: "You can repeat an interrupted restore".
Expected: the repetition restores the cluster.
Got: it exits with 1, 'the key "server.key" has no certificate "server.crt"', until the operator deletes the key.
Cause: GenerateSecrets() writes the key before the certificate, and takes a key without a certificate for the operator's own.
    `cluster up` and `cluster init` create a cluster through the same function.
Control: the first attempt fails at the key instead.
"""

import resource
import subprocess

import archive_support
import support

# In bytes. The secrets have at most 65, the private key about 240, and the certificate over 500.
MAX_FILE_SIZE = 400
CONTROL_MAX_FILE_SIZE = 100


def reproduce(is_control):
    max_file_size = CONTROL_MAX_FILE_SIZE if is_control else MAX_FILE_SIZE
    with archive_support.start_archived_cluster() as (_, location), archive_support.manage_new_cluster() as restored:
        options = ("restore", location, "--dir", restored.directory, "--port", support.arguments.port + 60, "--latest")
        first_attempt = subprocess.run(archive_support.build_archive_command(*options), capture_output=True,
                                       preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_FSIZE, (max_file_size, max_file_size)))
        assert first_attempt.returncode != 0, f"the restore has succeeded with max_file_size {max_file_size}"
        result = archive_support.run_archive_command(*options, check=False)
        if result.returncode != 0:
            return [f"the repeated restore exits with {result.returncode}: {result.stdout.strip()}"]
        archive_support.start_nodes(restored)
    return []


support.run_reproduction(reproduce)
