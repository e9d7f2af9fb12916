"""citext and bit columns in a unique key across sites, the feed and a dump."""
from log_readers import follow_changes
from support import BY_SITE, try_statement

ROWS = "SELECT email::text, aliases::text, flags::text, mask::text FROM users ORDER BY site"


def test_values_keep_their_text_in_the_feed_and_a_dump(start_cluster):
    cluster = start_cluster(2, rtt_ms="1:2")
    cluster.execute(f"""
        CREATE EXTENSION citext;
        CREATE TABLE users (site int NOT NULL, email citext UNIQUE, aliases citext[],
                            flags bit(3) DEFAULT B'101', mask varbit(70)) {BY_SITE}""")
    with follow_changes(cluster) as feed:
        cluster.execute("INSERT INTO users VALUES (1, 'Ann@Rail', '{A,b}', DEFAULT, '')")
        row = feed.read_transaction()["changes"][0]["row"]
    assert row == {"site": "1", "email": "Ann@Rail", "aliases": "{A,b}", "flags": "101", "mask": ""}
    cluster.execute("INSERT INTO users VALUES (2, 'bob@RAIL', NULL, '010', X'1FF')")
    cluster.execute("CREATE DATABASE restored")
    cluster.run_client("psql", "-v", "ON_ERROR_STOP=1", "restored",
                       input=cluster.run_client("pg_dump").stdout)
    for name in ("interlock", "restored"):
        connection = cluster.connect(2, dbname=name)
        assert connection.execute(ROWS).fetchall() == [
            ("Ann@Rail", "{A,b}", "101", ""), ("bob@RAIL", None, "010", "000111111111")]
        assert try_statement(connection, "INSERT INTO users VALUES (2, 'ANN@rail')") == "23505"
        assert try_statement(connection, "UPDATE users SET flags = B'1'") == "22026"
