"""Runs a temporary PostgreSQL 15 server on this machine."""
import contextlib
import os
import pwd
import subprocess
import tempfile
from collections.abc import Iterator, Mapping
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from port_reservation import reserve_ports

POSTGRESQL_BIN = Path("/usr/lib/postgresql/15/bin")


@dataclass
class LocalPostgreSQL:
    directory: Path
    port: int
    password: str | None  # Without one, every loopback connection is trusted.

    def get_connection_parameters(self) -> dict[str, Any]:
        parameters = {"host": "127.0.0.1", "port": self.port, "user": "postgres",
                      "dbname": "postgres"}
        return parameters | ({"password": self.password} if self.password else {})

    def get_pid(self) -> int:
        return int((self.directory / "data" / "postmaster.pid").read_text().split()[0])


@contextlib.contextmanager
def run_postgresql(settings: Mapping[str, object], password: str | None = None,
                   primary: LocalPostgreSQL | None = None) -> Iterator[LocalPostgreSQL]:
    """Yields a new server with UTF-8, byte-order collation and the time zone UTC.

    The setting ssl=on creates a self-signed P-256 certificate, the kind that Interlock uses.
    With `primary`, which must have no password, the server is a streaming standby of it.
    """
    with (reserve_ports(1) as port,
          tempfile.TemporaryDirectory(prefix="postgresql-") as directory):
        user = pwd.getpwnam("nobody") if os.geteuid() == 0 else None  # PostgreSQL refuses root.
        if user:
            os.chown(directory, user.pw_uid, user.pw_gid)

        def run_program(*command: str | Path) -> None:
            subprocess.run(command, cwd=directory, user=user.pw_uid if user else None,
                           env=os.environ | {"PGDATA": "data"}, stdout=subprocess.DEVNULL,
                           check=True)

        if primary:
            run_program(POSTGRESQL_BIN / "pg_basebackup", "--pgdata=data", "--checkpoint=fast",
                        "--write-recovery-conf", "--host=127.0.0.1", f"--port={primary.port}",
                        "--username=postgres")
        else:
            Path(directory, "password").write_text(password or "unused")
            run_program(POSTGRESQL_BIN / "initdb", "--no-sync", "--username=postgres",
                        f"--auth={'scram-sha-256' if password else 'trust'}", "--pwfile=password",
                        "--encoding=UTF8", "--lc-collate=C", "--locale=C.UTF-8")
        if settings.get("ssl") == "on":
            run_program("openssl", "req", "-x509", "-subj", "/CN=localhost", "-nodes",
                        "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256",
                        "-keyout", "data/server.key", "-out", "data/server.crt")
        flags = " ".join(f"-c {name}={value}" for name, value in settings.items())
        run_program(POSTGRESQL_BIN / "pg_ctl", "start", "--log=log", "-o",
                    f"-h 127.0.0.1 -p {port} -k '' -c timezone=UTC {flags}")
        try:
            yield LocalPostgreSQL(Path(directory), port, password)
        finally:
            run_program(POSTGRESQL_BIN / "pg_ctl", "stop", "--mode=immediate")
