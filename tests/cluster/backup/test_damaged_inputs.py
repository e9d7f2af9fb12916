"""Seeded mutations of what an operator passes to a command: a feed's cursor, and archive.json."""
import base64
import json
import os
import random
import subprocess

from fault_support import run_process
from log_readers import follow_changes, make_command, run_archive

MUTATION_COUNT = int(os.environ.get("INTERLOCK_GENERATOR_COUNT", 40))
SEED = int(os.environ.get("INTERLOCK_GENERATOR_SEED", 1))


def mutate_bytes(generator, data):
    offset = generator.randrange(len(data))
    replacement = generator.choice([b"", b"\0", b"\xff" * 9, generator.randbytes(1), data[offset:]])
    return data[:offset] + replacement + data[offset + generator.choice([0, 1, 1, 4, len(data)]):]


def mutate_json(generator, value):
    if not isinstance(value, (dict, list)) or not value or generator.random() < 0.1:
        return generator.choice([None, -1, 0, 1, 64, 2**32, 2**64, 1.5, "x", [], {}, [value]])
    key = generator.choice(list(value) if isinstance(value, dict) else range(len(value)))
    result = value.copy()
    result[key] = mutate_json(generator, value[key])
    return result


def is_refused(command, success_prefix):
    """The command must either start, or exit with status 1 and an error message."""
    with run_process(["timeout", "60", *command], stdout=subprocess.PIPE,
                     stderr=subprocess.STDOUT) as process:
        output = b""
        for line in process.stdout:
            if line.startswith(success_prefix):
                process.terminate()
                process.wait()
                return False
            output += line
        assert process.wait() == 1 and b"interlock: " in output, (command, output)
        return True


def test_damaged_cursor_is_refused_or_valid(start_cluster):
    cluster = start_cluster(2, rtt_ms="4:8")
    with follow_changes(cluster) as feed:
        cluster.execute("CREATE TABLE items (id integer PRIMARY KEY)")
        feed.read_transaction()
    generator = random.Random(SEED)
    refusal_count = 0
    for _ in range(MUTATION_COUNT):
        cursor = mutate_bytes(generator, base64.urlsafe_b64decode(feed.cursor + "=="))
        text = base64.urlsafe_b64encode(cursor).decode() or "="
        refusal_count += is_refused(make_command(cluster, "changes", f"--cursor={text}"), b"{")
    assert refusal_count > MUTATION_COUNT / 2


def test_damaged_archive_manifest_is_refused_or_valid(start_cluster, tmp_path):
    cluster = start_cluster(2, rtt_ms="4:8")
    path = tmp_path / "archive" / "archive.json"
    with run_archive(cluster, tmp_path):
        manifest = path.read_bytes()
    command = make_command(cluster, "archive", "--output-dir", path.parent)
    for reader_id in (-1, 1.5, 2**32, 2**64):
        path.write_text(json.dumps(json.loads(manifest) | {"reader_id": reader_id}))
        assert is_refused(command, b"Archiving"), f"{reader_id=}"
    generator = random.Random(SEED)
    refusal_count = 0
    for index in range(MUTATION_COUNT):
        path.write_bytes(mutate_bytes(generator, manifest) if index % 2 == 0
                         else json.dumps(mutate_json(generator, json.loads(manifest))).encode())
        refusal_count += is_refused(command, b"Archiving")
    assert refusal_count > MUTATION_COUNT / 2
