"""Runs the files that test rights. Unlike the others, they need roles, and so a superuser on both servers.

The PostgreSQL that they get is a private one, and statements about files, programs and other languages are still not sent.
"""

import re
from contextlib import closing

from . import portable
from .client import Client

FILES = ("privileges", "rowsecurity")
RUN = re.compile(
    r"""(?:grant|revoke|(?:reassign|drop)\s+owned|alter\s+default|(?:create|alter|drop|comment\s+on)\s+(?:policy|role|user|group))\b""",
    portable.FLAGS,
)
# Without these, a role could reach the server's files and programs.
NOT_RUN = re.compile(r"\bpg_(?:write_server_files|read_server_files|execute_server_program)\b", portable.FLAGS)
# That the roles for reading all tables have this prefix does not make them a way to read files.
READS_TABLES = re.compile(r"\bpg_read_all_\w+", portable.FLAGS)


def reason_not_to_run(sql: str) -> str | None:
    if NOT_RUN.search(sql):
        return portable.OUTSIDE
    reason = portable.reason_not_to_run(READS_TABLES.sub("", sql))
    is_about_roles = reason == portable.ROLES and portable.RUN.match(sql) or reason == portable.OTHER_KINDS and RUN.match(sql)
    return None if is_about_roles else reason


def set_superuser(superuser_dsn: str, is_on: bool) -> None:
    with closing(Client(superuser_dsn, 60)) as theirs:
        theirs.require(f"ALTER ROLE ledgerline {'' if is_on else 'NO'}SUPERUSER")


def drop_roles(dsn: str) -> None:
    with closing(Client(dsn, 60)) as client:
        for (role,) in client.require("SELECT quote_ident(rolname) FROM pg_roles WHERE rolname LIKE 'regress%'").rows:
            client.require(f"DROP OWNED BY {role.decode()} CASCADE; DROP ROLE {role.decode()}")
