"""A client that sends and receives individual messages of the PostgreSQL protocol."""
import os
import socket
import struct

TIMEOUT_SECONDS = 35


def encode_message(message_type, body=b""):
    return message_type + struct.pack("!i", len(body) + 4) + body


def encode_string(text):
    return text.encode() + b"\0"


def encode_array(code, values):
    return struct.pack(f"!H{len(values)}{code}", len(values), *values)


def encode_query(sql):
    return encode_message(b"Q", encode_string(sql))


def encode_parse(sql, name="", types=()):
    return encode_message(b"P", encode_string(name) + encode_string(sql) + encode_array("I", types))


def encode_bind(*values, statement="", portal="", formats=(), result_formats=()):
    """Each value is bytes, None, or an object that is sent as text."""
    body = encode_string(portal) + encode_string(statement) + encode_array("H", formats)
    body += struct.pack("!H", len(values))
    for value in values:
        data = value if isinstance(value, bytes) else str(value).encode()
        body += struct.pack("!i", -1) if value is None else struct.pack("!i", len(data)) + data
    return encode_message(b"B", body + encode_array("H", result_formats))


def encode_describe(kind, name=""):
    return encode_message(b"D", kind.encode() + encode_string(name))


def encode_execute(portal="", limit=0):
    return encode_message(b"E", encode_string(portal) + struct.pack("!i", limit))


def encode_close(kind, name):
    return encode_message(b"C", kind.encode() + encode_string(name))


def encode_copy_data(data):
    return encode_message(b"d", data)


def encode_statement(sql, *values):
    """Returns the messages that libpq sends for one unnamed statement."""
    return encode_parse(sql) + encode_bind(*values) + encode_describe("P") + encode_execute()


SYNC = encode_message(b"S")
FLUSH = encode_message(b"H")
COPY_DONE = encode_message(b"c")
COPY_FAIL = encode_message(b"f", encode_string("requested by the test"))


def summarize_message(message_type, body):
    """Returns a tuple of the type and the fields in which two servers should agree."""
    if message_type in "EN":
        fields = {field[:1]: field[1:].decode() for field in body.split(b"\0")}
        return message_type, fields[b"C"]
    if message_type == "T":
        columns, body = [], body[2:]
        while body:
            name, body = body.split(b"\0", 1)
            columns.append((name.decode(), *struct.unpack("!Ihih", body[6:18])))
            body = body[18:]
        return message_type, columns
    return (message_type, body) if body else (message_type,)


class WireClient:
    """Takes over the socket of an unencrypted psycopg connection that has authenticated."""

    def __init__(self, server, site=1):
        self.connection = server.connect(site, sslmode="disable")
        self.socket = socket.socket(fileno=os.dup(self.connection.fileno()))
        self.socket.settimeout(TIMEOUT_SECONDS)
        self.input = self.socket.makefile("rb")

    def __enter__(self):
        return self

    def __exit__(self, *exception):
        self.input.close()
        self.socket.close()
        self.connection.close()

    def send(self, *messages):
        self.socket.sendall(b"".join(messages))

    def receive_until(self, last_types="Z"):
        """Returns summaries through a message of one of `last_types`, or the end of the stream."""
        summaries = []
        while header := self.input.read(5):
            body = self.input.read(struct.unpack("!i", header[1:])[0] - 4)
            summaries.append(summarize_message(chr(header[0]), body))
            if chr(header[0]) in last_types:
                break
        return summaries

    def exchange(self, *messages, until="Z"):
        self.send(*messages)
        return self.receive_until(until)
