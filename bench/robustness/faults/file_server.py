"""A folder of one file, served through FUSE by a server that can stop answering, as one across a network does.

Only the calls that reach the folder wait. A tracer would stop every call of every thread, and so slow the whole cluster.
"""

import errno
import os
import stat
import struct
import subprocess
import threading
from contextlib import contextmanager, suppress

LOOKUP, FORGET, GETATTR, OPEN, READ, RELEASE, INIT, OPENDIR, READDIR, RELEASEDIR, INTERRUPT, BATCH_FORGET = 1, 2, 3, 14, 15, 18, 26, 27, 28, 29, 36, 42
REQUEST, REPLY = struct.Struct("IIQQIIII"), struct.Struct("IiQ")
VERSION = (7, 22)
FOLDER, FILE = 1, 2
UNCACHED = 1
MAX_REQUEST = 1 << 16


class FileServer:
    """The kernel may cache nothing, so every call gets here."""

    def __init__(self, file, content):
        self.name, self.content, self.folder = file.name.encode(), content, file.parent
        self.lock, self.is_hung, self.held = threading.Lock(), lambda _: False, []

    def __enter__(self):
        self.device = os.open("/dev/fuse", os.O_RDWR)
        options = f"ro,fd={self.device},rootmode={stat.S_IFDIR:o},user_id=0,group_id=0"
        subprocess.run(["mount", "-i", "-t", "fuse", "-o", options, "hung", self.folder], pass_fds=[self.device], check=True)
        threading.Thread(target=self.serve, daemon=True).start()
        return self

    def __exit__(self, *_):
        subprocess.run(["umount", "--lazy", self.folder], check=True)

    @contextmanager
    def hung(self, only_reads):
        self.is_hung = lambda operation: operation == READ or not only_reads
        try:
            yield
        finally:
            with self.lock:
                self.is_hung = lambda _: False
                while self.held:
                    self.reply(self.held.pop(0))

    def serve(self):
        # Reading fails once the folder is unmounted, and nothing in it is open.
        with suppress(OSError):
            while request := os.read(self.device, MAX_REQUEST):
                _, operation, number, node, *_ = REQUEST.unpack_from(request)
                if operation in (FORGET, BATCH_FORGET, INTERRUPT):
                    continue
                error, body = self.answer(operation, node, request[REQUEST.size :])
                reply = REPLY.pack(REPLY.size + len(body), -error, number) + body
                with self.lock:
                    (self.held.append if self.is_hung(operation) else self.reply)(reply)
        os.close(self.device)

    def reply(self, reply):
        with suppress(FileNotFoundError):
            os.write(self.device, reply)

    def answer(self, operation, node, arguments):
        if operation == INIT:
            return 0, struct.pack("4I2HI", *VERSION, 0, 0, 0, 0, 4096)
        if operation == LOOKUP:
            return (0, struct.pack("Q32x", FILE) + self.attributes(FILE)) if arguments == self.name + b"\0" else (errno.ENOENT, b"")
        if operation == GETATTR:
            return 0, bytes(16) + self.attributes(node)
        if operation in (OPEN, OPENDIR):
            return 0, struct.pack("8xI4x", UNCACHED)
        if operation in (READ, READDIR):
            offset, size = struct.unpack_from("8xQI", arguments)
            entry = struct.pack("QQII", FILE, 1, len(self.name), stat.S_IFREG >> 12) + self.name + bytes(-len(self.name) % 8)
            return 0, self.content[offset : offset + size] if operation == READ else b"" if offset else entry
        return 0 if operation in (RELEASE, RELEASEDIR) else errno.ENOSYS, b""

    def attributes(self, node):
        size, mode = (len(self.content), stat.S_IFREG | 0o444) if node == FILE else (0, stat.S_IFDIR | 0o555)
        return struct.pack("QQ44xII20x", node, size, mode, 1)
