"""Bytes that no client or peer should send, for every port on which a cluster listens.

Noise is turned away by the first check that it meets, so most garbage starts out as a proper conversation: in
PostgreSQL's protocol, or in the interconnect's, with the right checksums. Then it is damaged. Every
port gets every kind, as it would from a client that has the wrong address.

A conversation that still begins as it should is given a real login, or a real proof of membership, so that the rest
of it reaches what lies behind those.
"""

import re
import socket
import struct
import zlib
from collections import Counter
from contextlib import ExitStack, suppress
from pathlib import Path

from .entrances import SOURCE, STARTUP, dial, message

EDGES = [b"\0\0\0\0", b"\xff\xff\xff\xff", b"\x7f\xff\xff\xff", b"\x80\0\0\0", b"\xff\xff", b"\xff" * 9 + b"\x01", b"\0"]
# The leader's requests and the archive's calls are declared by macros.
CALLS = sorted((own or request).encode() for own, request in re.findall(r'const NAME: &\'static str = "(.*)"|(?m:^)    "([\w.]+)": [A-Z]\w+ (?:{|->)', SOURCE))
# The golden bytes of docs/formats.md give a well-formed sample of each call, and of each kind of header.
GOLDEN = "".join(path.read_text() for path in sorted(Path(__file__).parents[3].glob("crates/*/src/**/*golden_bytes.snap")))
SAMPLES = {name.encode(): bytes.fromhex(sample) for sample, name in re.findall(r' (\w+)\nreply to "(.*)"', GOLDEN)}
HEADERS = {name: bytes.fromhex(sample) for name, sample in re.findall(r"^Header::(\w+)\(.*\) (\w+)$", GOLDEN, re.M)}
SAMPLES[b"announce_prepare"] = b"\x80"  # Only the made-up next format has this call.
assert set(SAMPLES) == set(CALLS), "a call has no golden bytes"
UNSIGNED, BYTES, TEXT, ARRAY = 0, 2, 3, 4
# These two stand where a member would answer a listener's challenge, and are as long as its answer.
GREETING, WRONG_GREETING = b"member, " * 8, b"stranger" * 8
LOGIN = message(b"", STARTUP)
# The calls by which one process changes what another stores, or whom it follows.
ORDERS = b"heartbeat relay_heartbeats prepare mirror offer compact raft.append raft.vote raft.snapshot raft.declare_lost".split()
ORDERS += b"set_archive stop_archive prune_archive advance_restore cancel_restore archive_files archive_early prune_files restore_files".split()
ORDERS += b"unfence promote follow_files set_aside_files get_claims".split()
# Of a flood by a member or a client, and again of one by a stranger.
FLOOD_CHANCE = 0.0025
TYPE_OIDS = [0, 16, 17, 20, 21, 23, 25, 700, 701, 1042, 1043, 1082, 1083, 1114, 1184, 1186, 1700, 2950]


def head(major, number):
    """The start of a CBOR item: its major type, and its value or length."""
    return bytes([major << 5 | number]) if number < 24 else bytes([major << 5 | 27]) + number.to_bytes(8, "big")


def frame(body):
    return struct.pack("<II", len(body), zlib.crc32(body)) + body


def drain(connection):
    """Says that no more will come, and returns whether the server said anything."""
    connection.shutdown(socket.SHUT_WR)
    said = False
    while connection.recv(1 << 16):
        said = True
    return said


class Garbage:
    def __init__(self, entrances, random):
        self.entrances, self.random = entrances, random
        self.forges_orders, self.counts = False, Counter()

    def send_some(self, statement):
        """One connection's worth. `statement` is SQL to start from."""
        random, entrances = self.random, self.entrances
        port = random.choice(random.choice([entrances.ports, entrances.ports, entrances.sql_ports]))
        native, foreign = (self.client, self.peer) if port in entrances.sql_ports else (self.peer, self.client)
        if random.random() < FLOOD_CHANCE:
            return self.flood(port, as_stranger=False)
        if port not in entrances.sql_ports and random.random() < FLOOD_CHANCE:
            return self.flood(port, as_stranger=True)
        data = random.choice([self.browser if port in entrances.console_ports else native] * 6 + [foreign, self.noise])(statement)
        data = random.choice([data, data, data, self.damage(data), data[: random.randrange(len(data) + 1)]])
        with ExitStack() as connections:
            connection = connections.enter_context(dial(port))
            with suppress(OSError):
                connection, data, role = self.enter(connection, port, data)
                connections.enter_context(connection).settimeout(0.2)
                connection.sendall(data)
                if random.random() < 0.1:
                    return connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
                self.counts[f"answered as {role}"] += drain(connection)

    def enter(self, connection, port, data):
        """Returns the connection to go on with, what is left to send, and as whom."""
        entrances = self.entrances
        if port in entrances.internal_ports and data.startswith(GREETING):
            role, connection, data = "member", entrances.as_member(connection, port), data.removeprefix(GREETING)
        elif port in entrances.sql_ports and data.startswith(LOGIN):
            role, connection, data = "client", entrances.as_client(connection), data.removeprefix(LOGIN)
        else:
            role = "stranger"
            if entrances.client_tls and port not in entrances.internal_ports and self.random.random() < 0.8:
                is_sql = port in entrances.sql_ports
                connection = entrances.encrypt_if_required(connection) if is_sql else entrances.anonymous.wrap_socket(connection)
        self.counts[f"as {role}"] += 1
        return connection, data, role

    def flood(self, port, as_stranger):
        """More than the cap at once, in messages that never end. A stranger greets a peer by echoing it."""
        is_sql, length = port in self.entrances.sql_ports, 60 << 20
        if is_sql:
            opening = LOGIN + b"Q" + struct.pack("!I", length + 5)
        else:
            opening = (self.first_words(port) if as_stranger else GREETING) + struct.pack("<II", length + 1, 0)
        with ExitStack() as connections:
            for _ in range(20 if is_sql else 5):
                connection = connections.enter_context(dial(port))
                with suppress(OSError):
                    connection, rest, role = self.enter(connection, port, opening)
                    self.counts[f"flooding as {role}"] += 1
                    connections.enter_context(connection).sendall(rest)
                    connection.sendall(b" " * length)

    def first_words(self, port):
        with dial(port) as connection:
            connection.shutdown(socket.SHUT_WR)
            return connection.recv(64)

    def browser(self, _):
        start = self.random.choice([b"GET /", b"GET /metrics", b"POST /", b"GET /../../secrets/member.toml"])
        login = self.random.choice([b"", b"Authorization: Basic bGVkZ2VybGluZTo=\r\n"])
        return start + b" HTTP/1.1\r\nHost: 127.0.0.1\r\nContent-Length: 2\r\n" + login + b"\r\n{}"

    def noise(self, _):
        return self.random.choice([b"", b"GET / HTTP/1.1\r\n", *EDGES]) + self.random.randbytes(1 << self.random.randrange(21))

    def damage(self, data):
        random, data = self.random, bytearray(data)
        for _ in range(random.choice([1, 1, 2, 5])):
            at, elsewhere = random.randrange(len(data) + 1), random.randrange(len(data) + 1)
            patch = random.choice([random.randbytes(1), random.choice(EDGES), data[elsewhere : elsewhere + 20], b""])
            data[at : at + random.choice([len(patch), len(patch), 0, 3])] = patch
        return bytes(data)

    def client(self, statement):
        """Well-framed messages of PostgreSQL's protocol, some damaged inside or out of order."""
        random = self.random
        special = struct.pack("!I", random.randrange(80877102, 80877105)) + random.randbytes(random.choice([0, 8]))
        messages = random.choice([self.simple_query, self.extended_query, self.copy])(statement)
        if random.random() < 0.2:
            messages.insert(random.randrange(len(messages)), (random.randbytes(1), random.randbytes(random.randrange(9))))
        if random.random() < 0.2:
            random.shuffle(messages)
        opening = message(b"", random.choice([STARTUP] * 8 + [self.damage(STARTUP), special])) + message(b"Q", b"BEGIN\0")
        return opening + b"".join(message(kind, self.damage(body) if random.random() < 0.2 else body) for kind, body in messages)

    def simple_query(self, statement):
        words = statement.split()
        for _ in range(self.random.randrange(3)):
            at = self.random.randrange(len(words))
            words[at : at + self.random.randrange(2)] = [self.random.choice(words)] * self.random.choice([0, 1, 1, 1, 5000])
        return [(b"Q", " ".join(words).encode() + b"\0")]

    def binary_value(self):
        length = self.random.choice([0, 1, 2, 4, 4, 8, 8, 10, 12, 16])
        return struct.pack("!I", length) + bytes(self.random.choices(b"\0\0\0\1\x27\x40\x7f\x80\xff", k=length))

    def extended_query(self, _):
        random = self.random
        sql = random.choice([b"SELECT $1", b"SELECT $1::text", b"SELECT $1 + $1", b"SELECT * FROM parcels WHERE id > $1", b"SELECT * FROM scans LIMIT $1"])
        formats = [struct.pack("!HH", 1, random.randrange(2)) for _ in range(2)]
        return [
            (b"P", b"s\0" + sql + b"\0" + struct.pack("!HI", 1, random.choice(TYPE_OIDS))),
            (b"D", b"Ss\0"),
            (b"B", b"p\0s\0" + formats[0] + b"\0\1" + self.binary_value() + formats[1]),
            (b"D", b"Pp\0"),
            *[(b"E", b"p\0" + struct.pack("!I", random.randrange(3)))] * 2,
            (b"C", b"Pp\0"),
            (b"S", b""),
        ]

    def copy(self, _):
        column = self.random.choice([b"parcel", b"seen", b"waited", b"reading", b"price", b"photo", b"note"])
        binary = b"PGCOPY\n\xff\r\n\0" + bytes(8) + b"\0\1" + self.binary_value() + b"\xff\xff"
        form, rows = self.random.choice([(b"text", b"1\n\\N\n\\061\n\\.\n"), (b"csv", b'1\n"2"\r\n\n'), (b"binary", binary)])
        return [(b"Q", b"COPY scans (%s) FROM STDIN (FORMAT %s)\0" % (column, form)), (b"d", rows), (self.random.choice([b"c", b"c", b"f"]), b"")]

    def peer(self, _):
        """A greeting, and then frames with good checksums: calls, rows and worse. A stranger may try any call."""
        is_stranger = not self.forges_orders and self.random.random() < 0.25
        calls = [name for name in CALLS if is_stranger or self.forges_orders or name not in ORDERS]
        return (WRONG_GREETING if is_stranger else GREETING) + self.frames(calls)

    def frames(self, calls):
        random, frames = self.random, []
        for _ in range(random.randrange(1, 8)):
            name = random.choice(calls)
            call = head(ARRAY, 3) + head(UNSIGNED, 0) + head(UNSIGNED, random.randrange(4)) + head(TEXT, len(name)) + name
            header = random.choice([call, call, self.vary(HEADERS["Notice"]), self.vary(random.choice(list(HEADERS.values())))])
            frames.append(frame(header + random.choice([self.vary(SAMPLES[name]), self.fields()])))
        return b"".join(frames)

    def number(self):
        """Mostly a small one, which is likely to be a variant or an id."""
        return head(UNSIGNED, self.random.choice([0] * 8 + [1] * 4 + [2, 3, self.random.getrandbits(self.random.randrange(1, 65))]))

    def vary(self, sample):
        """Keeps the shape of some CBOR, and replaces about half of its numbers."""
        items, position = [], 0
        while position < len(sample):
            major, short = divmod(sample[position], 32)
            end = position + 1 + (0 if short < 24 else 1 << (short - 24))
            if major in (BYTES, TEXT):
                end += short if short < 24 else int.from_bytes(sample[position + 1 : end], "big")
            items.append(self.number() if major == UNSIGNED and self.random.random() < 0.5 else sample[position:end])
            position = end
        return b"".join(items)

    def fields(self):
        """Small numbers, nulls and the starts of arrays, in no order."""
        choices = [self.number() for _ in range(8)] + [b"\xf6"] + [head(ARRAY, length) for length in range(6)]
        return b"".join(self.random.choices(choices, k=self.random.randrange(1 << self.random.randrange(1, 8))))
