"""The proper ways into a cluster, spelt out by hand so that garbage can follow them, or spoil them half way."""

import base64
import hashlib
import hmac
import os
import re
import socket
import ssl
import struct
import tempfile
import tomllib
from contextlib import suppress
from pathlib import Path

SOURCE = "".join(file.read_text() for file in (Path(__file__).resolve().parents[3] / "crates").glob("*/src/**/*.rs"))
CHALLENGE_BYTES = 36
LISTENING = "0A"
CONSOLE_OFFSET = 3
STARTUP = b"\0\3\0\0user\0ledgerline\0database\0ledgerline\0options\0-c statement_timeout=1000\0\0"
SSL_REQUEST = struct.pack("!II", 8, 80877103)


def listening_ports(pids):
    """Asks the kernel, so that no port can be forgotten."""
    sockets = set()
    for descriptor in (descriptor for pid in pids for descriptor in Path(f"/proc/{pid}/fd").iterdir()):
        with suppress(OSError):
            sockets.add(os.readlink(descriptor))
    rows = (line.split() for line in Path("/proc/net/tcp").read_text().splitlines()[1:])
    return sorted({int(row[1].split(":")[1], 16) for row in rows if row[3] == LISTENING and f"socket:[{row[9]}]" in sockets})


def message(kind, body):
    return kind + struct.pack("!I", len(body) + 4) + body


def dial(port):
    connection = socket.create_connection(("127.0.0.1", port), timeout=60)
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    return connection


def receive(connection, count):
    data = b""
    while len(data) < count:
        if not (more := connection.recv(count - len(data))):
            raise ConnectionError("the server hung up")
        data += more
    return data


def sign(key, text):
    return hmac.digest(key, text, "sha256")


def authentication_request(connection):
    kind, length = struct.unpack("!cI", receive(connection, 5))
    body = receive(connection, length - 4)
    if kind != b"R":
        raise ConnectionError(f"the login was refused: {body}")
    return body[4:]


class Entrances:
    """Each method returns the connection to go on with, or raises an OSError."""

    def __init__(self, cluster):
        self.ports = listening_ports(process["pid"] for process in cluster.processes)
        self.sql_ports = [int(port) for port in re.findall(r"127\.0\.0\.1:(\d+)", cluster.dsn)]
        self.console_ports = [port for port in self.ports if port - CONSOLE_OFFSET in self.sql_ports]
        self.internal_ports = [port for port in self.ports if port not in self.sql_ports + self.console_ports]
        config, secrets = (tomllib.loads((cluster.folder / name).read_text()) for name in ["cluster.toml", "secrets/member.toml"])
        self.cluster_id, self.key, self.password = config["cluster_id"], secrets["membership_key"].encode(), cluster.password
        self.client_tls, self.internal_tls = config.get("client_tls", False), config.get("internal_tls", False)
        self.anonymous, self.certified = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT), ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        for context in self.anonymous, self.certified:
            context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
        with tempfile.NamedTemporaryFile("w", buffering=1) as file:
            file.write(secrets["between_members"]["certificate"] + secrets["between_members"]["key"])
            self.certified.load_cert_chain(file.name)

    def answer(self, challenge, port, key=None):
        """What a member says to a listener's challenge. See crates/trust/src/handshake.rs."""
        greeting = challenge[:4] + os.urandom(28)  # It offers the same versions as the listener.
        agreed = struct.pack("<QBB", self.cluster_id, 0, self.internal_tls)
        return greeting + sign(key or self.key, agreed + challenge + greeting + b"127.0.0.1:%d" % port)

    def prove_membership(self, connection, port):
        connection.sendall(self.answer(receive(connection, CHALLENGE_BYTES), port))
        receive(connection, 32)
        return connection

    def as_member(self, connection, port):
        self.prove_membership(connection, port)
        return self.certified.wrap_socket(connection) if self.internal_tls else connection

    def ask_for_tls(self, connection):
        connection.sendall(SSL_REQUEST)
        receive(connection, 1)
        return connection

    def encrypt_if_required(self, connection):
        return self.anonymous.wrap_socket(self.ask_for_tls(connection)) if self.client_tls else connection

    def as_client(self, connection):
        connection = self.encrypt_if_required(connection)
        connection.sendall(message(b"", STARTUP))
        authentication_request(connection)
        if self.password:
            self.give_password(connection)
        return connection

    def give_password(self, connection):
        """SCRAM-SHA-256, as in RFC 5802."""
        first = b"n=,r=" + base64.b64encode(os.urandom(18))
        connection.sendall(message(b"p", b"SCRAM-SHA-256\0" + struct.pack("!I", len(first) + 3) + b"n,," + first))
        challenge = authentication_request(connection)
        nonce, salt, rounds = (field[2:] for field in challenge.split(b","))
        key = sign(hashlib.pbkdf2_hmac("sha256", self.password.encode(), base64.b64decode(salt), int(rounds)), b"Client Key")
        last = b"c=biws,r=" + nonce
        mask = sign(hashlib.sha256(key).digest(), b",".join([first, challenge, last]))
        connection.sendall(message(b"p", last + b",p=" + base64.b64encode(bytes(a ^ b for a, b in zip(key, mask)))))
        authentication_request(connection)
