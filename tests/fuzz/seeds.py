"""Valid inputs from which each fuzz target starts."""
import contextlib
import functools
import struct
import tempfile
from pathlib import Path

from log_readers import run_archive, wait_for_archive
from servers import run_cluster

QUERIES = [
    "SELECT 1 + 2 * -3, 'a' || 'b', 1.5 / 7, 7 % 2, NOT true, NULL::int IS NULL",
    "SELECT '2024-02-29 10:00:00+02'::timestamptz - interval '1 day 2 hours', '2024-01-01'::date",
    "SELECT date_trunc('month', ts), extract(year FROM ts), upper(s), substr(s, 1, 2) FROM t",
    "SELECT CASE WHEN n BETWEEN 1 AND 9 THEN round(n, 1) END, coalesce(s, '') LIKE 'a%' FROM t",
    "SELECT 'a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11'::uuid, '1e5'::numeric(12,3)::bigint",
    "SELECT DISTINCT s, count(*), sum(n), avg(id), max(ts) FROM t GROUP BY s HAVING count(*) > 0",
    "SELECT * FROM t WHERE site = 1 AND id IN (1, 2) ORDER BY s DESC LIMIT 5 OFFSET 0 FOR UPDATE",
    "SELECT a.s, (SELECT max(n) FROM t) FROM t a LEFT JOIN t b ON b.site = 1 AND b.id = a.id",
    "INSERT INTO t SELECT 1, i, i, 'x' || i, now() FROM generate_series(2, 9) AS i RETURNING *",
    "INSERT INTO t (site, id) VALUES (1, 1) ON CONFLICT (site, id) DO UPDATE SET s = excluded.s",
    "BEGIN; UPDATE t SET n = n - 1 WHERE site = 1 AND id = 1 AND n >= 1; COMMIT",
    "BEGIN READ ONLY; SELECT pg_current_xact_id(); ROLLBACK; DELETE FROM t WHERE id > 0",
    "CREATE TABLE u (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, v varchar(3) DEFAULT 'a')",
    "CREATE UNIQUE INDEX i ON t (site, s)",
    "ALTER TABLE t ADD COLUMN c smallint NOT NULL DEFAULT 1",
    "TRUNCATE t",
    "DROP TABLE IF EXISTS t",
    "CREATE FUNCTION f(a int) RETURNS bigint BEGIN ATOMIC SELECT id FROM t WHERE id = a; END",
    "EXPLAIN UPDATE t SET s = 'b' WHERE site = 1 AND id < 5",
    "SET lock_timeout = '1s'; SET TIME ZONE 'UTC'; SHOW timezone; RESET ALL; DEALLOCATE ALL",
    "SELECT * FROM interlock_sites; SELECT pg_xact_status('1'), version()",
    "COPY t TO STDOUT (FORMAT csv, HEADER)",
]
# Each script starts in an empty cluster, whose log is a seed.
LOGGED_SCRIPTS = [[
    "CREATE TYPE state AS ENUM ('open', 'closed')",
    "CREATE TABLE t (site int, id serial PRIMARY KEY, n numeric(9,2) CHECK (n >= 0), e state, "
    "j jsonb, a text[], b bytea, r real, ts timestamptz) WITH (site_column = 'site')",
    "INSERT INTO t SELECT i, i, 5, 'open', '{\"k\": [1]}', '{a,NULL}', 'ab', 1.5, now() "
    "FROM generate_series(1, 2) i",
    "UPDATE t SET n = n - 1, ts = now() WHERE site = 1 AND id = 1",
    "ALTER TABLE t ADD COLUMN c int DEFAULT 1",
    "UPDATE t SET c = c + 1 WHERE site = 1 AND id = 1",
    "DELETE FROM t",
], [
    "CREATE SCHEMA s; CREATE DOMAIN d AS int CHECK (VALUE > 0); CREATE SEQUENCE q",
    "CREATE TABLE s.u (id d PRIMARY KEY, p int REFERENCES s.u ON DELETE CASCADE, v text, "
    "g int GENERATED ALWAYS AS (-id) STORED) WITH (replicated = true)",
    "CREATE UNIQUE INDEX ON s.u (lower(v)) WHERE p > 0; COMMENT ON TABLE s.u IS 'c'",
    "CREATE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END'",
    "CREATE TRIGGER r BEFORE INSERT ON s.u FOR EACH ROW WHEN (NEW.id > 0) EXECUTE FUNCTION f()",
    "CREATE VIEW v AS SELECT id FROM s.u; CREATE ROLE clerk; GRANT SELECT (id) ON s.u TO clerk",
    "INSERT INTO s.u VALUES (1, 1, 'a')",
    "TRUNCATE s.u",
]]


def prepend_length(body):
    return struct.pack("!i", len(body) + 4) + body


def build_extended_query(text, format_code, values):
    parameters = b"".join(struct.pack("!i", len(value)) + value for value in values)
    return [b"Ps\0" + text + b"\0\0\0", b"DSs\0",
            b"Bp\0s\0" + struct.pack("!3h", 1, format_code, len(values)) + parameters
            + struct.pack("!2h", 1, format_code),
            b"DPp\0", b"Ep\0\0\0\0\1", b"H", b"Ep\0\0\0\0\0", b"CSs\0", b"S"]


def build_wire_seeds():
    insert = b"INSERT INTO t VALUES (1, $1, $2, $3, $4) RETURNING *"
    sessions = [[b"Q" + query.encode() + b"\0", b"QSELECT * FROM t\0"] for query in QUERIES] + [
        build_extended_query(insert, 0, [b"2", b"1.25", b"text", b"2024-01-01 00:00Z"]),
        build_extended_query(insert, 1, [struct.pack("!q", 2), struct.pack("!5h", 1, 0, 0, 2, 7),
                                         b"text", struct.pack("!q", 10**12)]),
        [b"QCOPY t FROM STDIN\0", b"d1\t2\t3\ta\\tb\t\\N\n1\t3", b"d\t0\t\t\\N\n\\.\n", b"c"],
        [b"QCOPY t (site, id, s) FROM STDIN CSV\0", b'd1,2,"a""b"\r\n', b"fstop\0", b"X"],
    ]
    return [b"\x1e".join(messages) for messages in sessions]


def build_startup_seeds():
    startup = prepend_length(b"\0\3\0\0user\0interlock\0database\0interlock\0options\0-c a=b\0\0")
    first = b"n,,n=,r=nonce"
    final = b"c=biws,r=nonce" + b"A" * 24 + b",p=" + b"A" * 43 + b"="
    return [
        b"\n".join([prepend_length(struct.pack("!i", 80877103)), startup,
                    b"p" + prepend_length(b"SCRAM-SHA-256\0" + struct.pack("!i", len(first))
                                          + first),
                    b"p" + prepend_length(final)]),
        prepend_length(struct.pack("!3i", 80877102, 1, 2)),
    ]


def read_archived_pages(path):
    """Returns the pages of an archive file as one: concatenating two messages merges them."""
    header_size = 12  # The checksum and its version.
    frames, pages = path.read_bytes(), b""
    while len(frames) >= 4 and len(frames) >= (end := 4 + struct.unpack_from("<I", frames)[0]):
        pages, frames = pages + frames[4 + header_size:end], frames[end:]
    return pages


@functools.cache
def record_log_pages():
    pages = []
    for script in LOGGED_SCRIPTS:
        with (contextlib.redirect_stdout(None), run_cluster(2, 1, "1:1") as cluster,
              tempfile.TemporaryDirectory() as directory):
            with run_archive(cluster, Path(directory)):
                for index, statement in enumerate(script):
                    cluster.execute(statement, site=index % 2 + 1)
                wait_for_archive(cluster)
            pages += map(read_archived_pages, sorted(Path(directory).glob("archive/*/*.pages")))
    return pages


def encode_field(number, value):
    """Encodes a Protobuf field whose value or size is below 128."""
    if isinstance(value, int):
        return bytes([number << 3, value])
    return bytes([number << 3 | 2, len(value)]) + value


def encode_message(*values):
    return b"".join(encode_field(index + 1, value) for index, value in enumerate(values))


def build_format_seeds():
    active, draining = 3, 4
    node = encode_message(2, b"")
    topology = (encode_message(1, 5, 2, encode_message(active, node, 1))
                + encode_field(4, encode_message(draining, node, 1, 1)))
    updates = b"\1\1k\2\0\0" + b"\4\1k\5\0\1\0\5\2" + b"\5\1k\6\1\1\1\0\0\0"
    return [b"t" + topology, b"w" + updates] + [b"p" + page for page in record_log_pages()]


def build_mirror_seeds():
    copy = b"\x09" + struct.pack("<Q", 2 << 56)
    state = encode_message(1, copy, b"\x09" + struct.pack("<Q", 7))
    copy_reply = encode_field(2, b"\1\x09\3\0\0\0\0\0\0\0k\1\0")
    return [bytes([len(state)]) + state + bytes([len(copy_reply)]) + copy_reply + page
            for page in [b"", *record_log_pages()]]


SEED_BUILDERS = {
    "value": lambda: [b"2027-01-08 04:05:06.7+01", b"1 day 02:30", b"-12.50e3", b"\\x0a",
                      b'{"a": [1.5e2, null, "\\u00e9"]}', b'[0:1]={"a b",NULL}',
                      struct.pack("!8i", 1, 1, 23, 2, 1, 4, 7, -1)],
    "format": build_format_seeds,
    "log": lambda: [b"\1"],
    "mirror": build_mirror_seeds,
    "peer": lambda: [b"ILCK\1\0\0\1\0\1\0\2\0\1", b"\0\0\0\4\x0a\2\x08\1\0\0\0\5\1\1k\1v"],
    "startup": build_startup_seeds,
    "wire": build_wire_seeds,
}
