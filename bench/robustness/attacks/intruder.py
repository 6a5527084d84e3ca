"""Someone without the cluster's secrets, who knows all else about it and tries to get in.

It forges orders behind every proof that it could come by, spoils TLS and logins half way, and sits on sockets.
A stranger that is told more than a listener's challenge has got in, whether or not its orders then do harm.
"""

import os
import resource
import socket
import ssl
import struct
from contextlib import ExitStack, suppress

from .entrances import CHALLENGE_BYTES, STARTUP, dial, message, receive
from .garbage import ORDERS, Garbage, drain

FORWARDED_BY = struct.pack("!I", 1234 << 16 | 9000)
# More than any pre-authentication queue has places.
SQUATTERS = 5000


class GotIn(Exception):
    pass


class Intruder:
    def __init__(self, entrances, random):
        self.entrances, self.random, self.garbage = entrances, random, Garbage(entrances, random)
        self.counts = self.garbage.counts
        resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)

    def send_some(self, _):
        """One attempt."""
        attempts = {self.forge_orders: 500, self.pose_as_standby: 50, self.spoil_tls: 300, self.spoil_login: 149, self.squat: 1}
        [attempt] = self.random.choices(list(attempts), attempts.values())
        self.counts[attempt.__name__.replace("_", " ")] += 1
        attempt()

    def false_answer(self, challenge, port):
        """Where it is made with the real key, it stands for what a stranger could overhear or have a member say."""
        random, answer = self.random, self.entrances.answer
        one_bit_wrong = int.from_bytes(answer(challenge, port)) ^ 1 << random.randrange(512)
        other_secret, replayed, relayed = answer(challenge, port, os.urandom(32)), answer(os.urandom(36), port), answer(challenge, port + 1)
        return random.choice([other_secret, replayed, relayed, one_bit_wrong.to_bytes(64), challenge, challenge[4:] * 2, b""])

    def bluff(self, connection, port, rest):
        with suppress(OSError):
            connection.sendall(self.false_answer(receive(connection, CHALLENGE_BYTES), port) + rest)
            connection.shutdown(socket.SHUT_WR)
            if told := connection.recv(1 << 16):
                raise GotIn(f"port {port} told a stranger {told[:40]}")

    def forge_orders(self):
        port = self.random.choice(self.entrances.internal_ports)
        with dial(port) as connection:
            self.bluff(connection, port, self.garbage.frames(ORDERS))

    def pose_as_standby(self):
        port = self.random.choice(self.entrances.sql_ports)
        with dial(port) as connection:
            connection.sendall(message(b"", FORWARDED_BY + b"\1" + b"127.0.0.1:1"))
            self.bluff(connection, port, message(b"", STARTUP))

    def spoil_tls(self):
        """A real handshake and a first message, with the bytes of one flight damaged. Behind an internal port's proof
        of membership, it stands for someone on the wire who takes a member's connection over."""
        random, entrances = self.random, self.entrances
        port = random.choice(random.choice([entrances.ports, entrances.sql_ports]))
        incoming, outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
        session, spoilt_flight = entrances.anonymous.wrap_bio(incoming, outgoing), random.randrange(3)
        with dial(port) as connection, suppress(OSError):
            if port in entrances.sql_ports and random.random() < 0.9:
                entrances.ask_for_tls(connection)
            elif port in entrances.internal_ports and entrances.internal_tls and random.random() < 0.5:
                entrances.prove_membership(connection, port)
            connection.settimeout(0.2)
            for flight in range(spoilt_flight + 1):
                with suppress(ssl.SSLWantReadError):
                    session.write(message(b"", STARTUP))
                if flight < spoilt_flight:
                    connection.sendall(outgoing.read())
                    incoming.write(connection.recv(1 << 16) if flight == 0 else b"")
            record = bytes([random.randrange(20, 25), 3, 3]) + random.randbytes(2)
            connection.sendall(random.choice([self.garbage.damage(outgoing.read())] * 3 + [record + self.garbage.noise(None)]))
            drain(connection)

    def spoil_login(self):
        random, first = self.random, b"n,,n=,r=abcdefgh"
        bodies = [b"SCRAM-SHA-256\0" + struct.pack("!I", len(first)) + first, b"c=biws,r=abcdefgh,p=" + b"A" * 43 + b"="]
        data = b"".join(message(b"p", random.choice([body, self.garbage.damage(body)])) for body in bodies)
        with suppress(OSError), self.entrances.encrypt_if_required(dial(random.choice(self.entrances.sql_ports))) as connection:
            connection.settimeout(0.2)
            connection.sendall(message(b"", STARTUP) + random.choice([data, self.garbage.damage(data)]))
            drain(connection)

    def squat(self):
        """Each connection begins the longest message that it may, and then waits."""
        port = self.random.choice(self.random.choice([self.entrances.ports, self.entrances.sql_ports]))
        opening = struct.pack("!I", 10_000) + bytes(9000) if port in self.entrances.sql_ports else b"G"
        with ExitStack() as connections:
            for _ in range(min(SQUATTERS, resource.getrlimit(resource.RLIMIT_NOFILE)[0] // 2)):
                connection = connections.enter_context(dial(port))
                # Otherwise each would keep its port for a minute after it has been closed.
                connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
                with suppress(OSError):
                    connection.sendall(opening)
