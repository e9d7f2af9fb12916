"""Valid inputs from which each fuzz target starts."""
import struct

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


SEEDS = {
    "value": [b"2027-01-08 04:05:06.7+01", b"1 day 02:30", b"-12.50e3"],
    "log": [b"\1"],
    "peer": [b"ILCK\1\0\0\1\0\1\0\2\0\1", b"\0\0\0\4\x0a\2\x08\1\0\0\0\5\1\1k\1v",
             b"\x12\x1b\x0a\3\x0a\1v\x12\5\x0a\1k\x18\1\x1a\1p\x22\1a\x2a\7\x0a\1k\x12\2\x10\1"],
    "startup": build_startup_seeds(),
    "wire": build_wire_seeds(),
}
