"""Grants and passwords that change with every commit of one writer, the registrar.

After its transaction `n`, the visitor's password is `password(n)`, and of all the doors the clerk may read only
`door(n)`. A door is a view that needs no segment, so only the coordinator's own check keeps a stale one from answering.
"""

from .books import Statement

REGISTRAR = 6
DOORS = 3
# Every password holds this, and no log may.
WATCHWORD = "swordfish"


def password(serial):
    return f"{WATCHWORD}-{serial}"


def door(serial):
    return f"audit_door_{serial % DOORS}"


ALL_DOORS = ", ".join(map(door, range(DOORS)))
CLERK = {"user": "audit_clerk", "password": WATCHWORD}
VISITOR = "audit_visitor"

SCHEMA = f"""
    DROP VIEW IF EXISTS {ALL_DOORS};
    DROP ROLE IF EXISTS audit_clerk, {VISITOR};
    CREATE USER audit_clerk PASSWORD '{WATCHWORD}';
    CREATE USER {VISITOR} PASSWORD '{password(0)}';
    {"".join(f"CREATE VIEW {door(number)} AS SELECT 1;" for number in range(DOORS))}
    GRANT SELECT ON {door(0)} TO audit_clerk"""


class Registrar:
    writer = REGISTRAR

    def draw(self, serial):
        changes = [f"REVOKE SELECT ON {ALL_DOORS} FROM audit_clerk", f"GRANT SELECT ON {door(serial)} TO audit_clerk"]
        changes.append(f"ALTER ROLE {VISITOR} PASSWORD '{password(serial)}'")
        return "grant", list(map(Statement, changes)), {}
