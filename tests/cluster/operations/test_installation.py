"""`cmake --install` and the Debian package give an executable that runs outside the checkout."""
import os
import re
import subprocess

from local_cluster import REPOSITORY, compute_port_count
from port_reservation import reserve_ports

BUILD_DIRECTORY = REPOSITORY / "build"


def run_program(*command, **options):
    return subprocess.check_output(list(map(str, command)), text=True, **options)


def list_anchors(page):
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-")
            for heading in re.findall(r"^#+ (.*)", page.read_text(), re.MULTILINE)}


def list_broken_links(directory):
    broken_links = []
    for page in [*directory.glob("*.md"), *directory.glob("docs/*.md"),
                 *directory.glob("examples/*.md")]:
        for path, anchor in re.findall(r"\]\((?!https?:)([^)#\s]*)#?([^)\s]*)\)", page.read_text()):
            target = page.parent / path if path else page
            if not target.exists() or (anchor and anchor not in list_anchors(target)):
                broken_links.append(f"{page.name}: {path}#{anchor}")
    return broken_links


def check_installation(prefix):
    assert "ExecStart=" in (prefix / "lib/systemd/system/interlock.service").read_text()
    assert (prefix / "share/doc/interlock/docs/operations.md").is_file()
    assert (prefix / "share/doc/interlock/examples/README.md").is_file()
    assert list_broken_links(prefix / "share/doc/interlock") == []
    with reserve_ports(compute_port_count(2, 1)) as port:
        output = run_program("bin/interlock", "demo", "--sites=2", "--nodes-per-site=1",
                             f"--base-port={port}", "--clients=5", "--seconds=2", cwd=prefix,
                             env={"TMPDIR": os.fspath(prefix)})
    assert re.search(r"All [1-9]\d* acknowledged bookings are stored", output)


def test_cmake_install(tmp_path):
    run_program("cmake", "--install", BUILD_DIRECTORY, "--prefix", tmp_path)
    check_installation(tmp_path)


def test_debian_package(tmp_path):
    run_program("cpack", "-B", tmp_path, cwd=BUILD_DIRECTORY)
    package, = tmp_path.glob("interlock_*.deb")
    dependencies = run_program("dpkg-deb", "--field", package, "Depends")
    assert set(re.findall(r"\blib[\w+.-]+", dependencies)) == {
        "libc6", "libgcc-s1", "libpq5", "librocksdb7.8", "libssl3", "libstdc++6"}
    run_program("dpkg-deb", "--extract", package, tmp_path / "root")
    check_installation(tmp_path / "root/usr")
