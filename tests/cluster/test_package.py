"""The Debian package, unpacked outside the checkout."""

import os
import shutil
import subprocess
import tempfile
from pathlib import Path

import pytest

from support.cluster import BINARY, REPOSITORY
from support.ports import reserve_ports


@pytest.fixture(scope="module")
def root():
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        directory.chmod(0o755)
        subprocess.run(["cpack", "--config", BINARY.parent / "CPackConfig.cmake", "-B", directory],
                       check=True)
        subprocess.run(["dpkg-deb", "--extract", *directory.glob("*.deb"), directory], check=True)
        yield directory


def test_the_program_needs_only_glibc_gmp_libcrypt_and_openssl(root):
    libraries = subprocess.check_output(["ldd", root / "usr/bin/snapshard"], text=True)
    names = {Path(line.split()[0]).name.split(".")[0] for line in libraries.splitlines()}
    assert "libgmp" in names  # Its license requires that users can replace it.
    assert {"libssl", "libcrypto"} <= names  # The distribution's security updates must apply.
    assert {name for name in names if not name.startswith("ld-linux")} <= {
        "linux-vdso", "libc", "libm", "libresolv", "libgmp", "libcrypt", "libssl", "libcrypto"}
    dependencies = subprocess.check_output(["dpkg-deb", "--field", *root.glob("*.deb"), "Depends"],
                                           text=True)
    assert "libssl3" in dependencies


def find_source_packages(packages):
    return set(subprocess.check_output(
        ["dpkg-query", "--show", "--showformat=${source:Package} ", *packages], text=True).split())


def test_every_library_in_the_program_has_its_license_notice(root):
    def run_ninja_tool(*arguments):
        return subprocess.check_output(["ninja", "-C", BINARY.parent, "-t", *arguments],
                                       text=True).split()

    inputs = run_ninja_tool("inputs", "snapshard")
    link_arguments = run_ninja_tool("commands", "-s", "snapshard")
    headers = run_ninja_tool("deps", *(path for path in inputs if path.endswith(".o")))
    paths = {os.path.realpath(path) for path in {*headers, *link_arguments}
             if path.startswith("/usr/")}
    owners = subprocess.check_output(["dpkg-query", "--search", *paths], text=True)
    used_packages = find_source_packages({line.split(":")[0] for line in owners.splitlines()})
    assert {"gmp", "fmtlib"} <= used_packages

    licenses = root / "usr/share/doc/snapshard/licenses"
    assert used_packages <= find_source_packages(
        path.parent.name for path in licenses.glob("*/copyright") if path.read_text())
    assert (licenses / "rocksdb/LICENSE.Apache").read_text()


def test_the_unit_and_the_example_configuration_are_usable(root):
    unit = (root / "lib/systemd/system/snapshard@.service").read_text()
    assert "\nUser=snapshard\n" in unit and "\nExecStart=/usr/bin/snapshard node " in unit
    targets = subprocess.check_output([root / "usr/bin/snapshard", "cluster", "targets", "--dir",
                                       root / "usr/share/doc/snapshard/examples"], text=True)
    assert "coordinator-1" in targets


def test_an_ordinary_user_runs_the_wallet_workload(root):
    shutil.copy(REPOSITORY / "scripts/demo", root)
    temporary_directory = root / "tmp"  # The caller's TMPDIR may be writable only by root.
    temporary_directory.mkdir()
    temporary_directory.chmod(0o1777)
    with reserve_ports(30) as first_port:
        subprocess.run([root / "demo", root / "usr/bin/snapshard", str(first_port)], cwd="/",
                       env=os.environ | {"TMPDIR": str(temporary_directory)},
                       user="nobody" if os.geteuid() == 0 else None, check=True, timeout=600)
