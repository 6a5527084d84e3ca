"""Holds back chosen requests of the standbys to the leader, or their replies. Needs nft, and a network namespace of its own.

Connections to the coordinators' request ports are redirected to a relay that reads their frames (crates/interconnect/src/link.rs).
"""

import socket
import struct
import subprocess
import threading
from contextlib import closing, contextmanager, suppress

import rig

rig.need_own_network()

HOSTS, PORT, PORTS_PER_HOST = 3, 11000, 13
# The lengths of what each side says in the handshake (crates/trust/src/handshake.rs).
DIALLERS_GREETING, LISTENERS_GREETING = [64], [36, 32]
SO_ORIGINAL_DST, RELAYS_MARK = 80, 1
CALL, REPLY = 0, 2
# Among a host's ports, those on which its coordinator answers the other coordinators themselves, and their sessions.
CONTROL, REQUESTS = 1, 2


def port_of(host, offset):
    return PORT + host * PORTS_PER_HOST + offset


def cbor_head(data):
    """The number in the head of an item, and what follows that head."""
    extra = data[0] & 31
    length = 0 if extra < 24 else 1 << (extra - 24)
    return int.from_bytes(data[1 : 1 + length]) if length else extra, data[1 + length :]


def header(body):
    """A frame's kind, and for a call or a reply its id, and for a call its name."""
    _, rest = cbor_head(body)
    kind, rest = cbor_head(rest)
    if kind not in (CALL, REPLY):
        return kind, None, None
    number, rest = cbor_head(rest)
    if kind == REPLY:
        return kind, number, None
    length, rest = cbor_head(rest)
    return kind, number, rest[:length].decode()


class Relay:
    def __init__(self):
        self.changed = threading.Condition()
        self.holding = set()
        self.held = []
        """Each frame with its kind and its call's name, and the socket that it is for."""
        self.unanswered = []
        """The name of each call that has been passed on, and has had no reply."""
        self.listener = socket.create_server(("127.0.0.1", 0))
        threading.Thread(target=self.accept, daemon=True).start()

    def hold(self, kind, name):
        """A name such as `raft.term@11001` means only the calls that are made to that port."""
        with self.changed:
            self.holding.add((kind, name))

    def await_held(self, kind, name, seconds=10):
        with self.changed:
            return self.changed.wait_for(lambda: any(what == (kind, name) for what, _, _ in self.held), seconds)

    def await_replies(self, name):
        """Returns once the leader has answered every such call that has reached it, or is unlikely ever to."""
        with self.changed:
            self.changed.wait_for(lambda: name not in self.unanswered, 30)

    def release(self, *which):
        """Lets go of one kind of message, or of all."""
        with self.changed:
            self.holding = self.holding - {which} if which else set()
            due = [it for it in self.held if it[0] not in self.holding]
            self.held = [it for it in self.held if it[0] in self.holding]
            for message in due:
                self.pass_on(*message)

    def pass_on(self, what, frame, target):
        with suppress(OSError):
            target.sendall(frame)
            self.unanswered += [what[1]] if what[0] == CALL else []

    def accept(self):
        while True:
            dialler, _ = self.listener.accept()
            [port] = struct.unpack_from("!H", dialler.getsockopt(socket.SOL_IP, SO_ORIGINAL_DST, 16), 2)
            listener = socket.socket()
            listener.setsockopt(socket.SOL_SOCKET, socket.SO_MARK, RELAYS_MARK)
            if listener.connect_ex(("127.0.0.1", port)):
                dialler.close()
                continue
            names = {}
            for way in (dialler, listener, DIALLERS_GREETING), (listener, dialler, LISTENERS_GREETING):
                way[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=self.carry, args=(*way, names, port), daemon=True).start()

    def carry(self, source, target, greeting, names, port):
        reader = source.makefile("rb")
        with suppress(OSError, IndexError):
            for length in greeting:
                target.sendall(reader.read(length))
            while prefix := reader.read(8):
                body = reader.read(int.from_bytes(prefix[:4], "little"))
                kind, number, name = header(body)
                what = kind, names.setdefault(number, name)
                with self.changed:
                    if kind == REPLY and what[1] in self.unanswered:
                        self.unanswered.remove(what[1])
                    if (to_port := (kind, f"{what[1]}@{port}")) in self.holding:
                        what = to_port
                    if what in self.holding:
                        self.held.append((what, prefix + body, target))
                    else:
                        self.pass_on(what, prefix + body, target)
                    self.changed.notify_all()
        with suppress(OSError):
            target.shutdown(socket.SHUT_RDWR)


@contextmanager
def relayed_cluster(offset=REQUESTS):
    relay = Relay()
    ports = ", ".join(str(port_of(host, offset)) for host in range(HOSTS))
    rule = f"meta mark != {RELAYS_MARK} tcp dport {{ {ports} }} redirect to :{relay.listener.getsockname()[1]}"
    subprocess.run(["nft", f"table ip held {{ chain output {{ type nat hook output priority 0; {rule}; }}; }}"], check=True)
    with rig.Cluster(hosts=HOSTS, segments_per_host=1, port=PORT) as cluster:
        try:
            yield cluster, relay
        finally:
            relay.release()


@contextmanager
def on_a_standby(cluster, relay):
    """Yields a session on a standby, one on the leader, and a function that says whether they have been just that all along."""
    term = None
    while not term:
        cluster.heal()
        status = cluster.status()
        hosts = {process["role"]: process["host"] for process in status["processes"] if process["pid"]}
        term = {"standby", "coordinator"} <= hosts.keys() and status["term"]
    with closing(cluster.connect(on=hosts["standby"])) as far, closing(cluster.connect(on=hosts["coordinator"])) as near:
        # A pid names its coordinator. A standby that finds itself unfit forwards its clients.
        is_there = far.info.backend_pid % HOSTS == int(hosts["standby"][1:])
        try:
            yield far, near, lambda: is_there and cluster.status()["term"] == term
        finally:
            relay.release()
