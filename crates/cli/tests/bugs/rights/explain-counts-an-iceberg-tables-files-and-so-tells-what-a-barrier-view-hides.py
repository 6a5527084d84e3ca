"""A role may read an Iceberg table only through a `security_barrier` view of her own department. EXPLAIN leaves out its estimates for her, but still prints `Files: N`,
and her own conditions prune those files by the bounds of all their rows. Twenty EXPLAINs of `WHERE pay >= ...` give her the exact pay of a row that the view hides.
External tables take no policies, so such a view is the only way to limit their rows.
"""

import tempfile

import rig  # First, so that a missing package is not taken for the bug.
import _iceberg
import pyarrow as pa

HIDDEN_PAY, MOST = 987_654, 1 << 20


def plan(view, least):
    lines = rig.attempt(ann, f"EXPLAIN SELECT * FROM {view} WHERE pay >= {least}")
    return str(lines).replace(str(least), "N")


def highest_pay(view):
    """The highest number whose plan is not that of a number which is too high."""
    of_nothing, low, high = plan(view, MOST), 1000, MOST
    if plan(view, low) == of_nothing:
        return None
    while high - low > 1:
        middle = (low + high) // 2
        low, high = (low, middle) if plan(view, middle) == of_nothing else (middle, high)
    return low


with tempfile.TemporaryDirectory() as folder, rig.Cluster("--load-folder", folder, hosts=3, segments_per_host=1) as cluster:
    rows = _iceberg.with_ids(pa.table({"department": ["docks", "board", "yard"], "pay": [100, HIDDEN_PAY, 50]}), [1, 2])
    bounds = {1: (b"board", b"yard"), 2: ((50).to_bytes(8, "little"), HIDDEN_PAY.to_bytes(8, "little"))}
    _iceberg.write(f"{folder}/payroll", [("department", "string"), ("pay", "long")], [{"rows": rows, "bounds": bounds}])
    cluster.connect().execute("""
        CREATE EXTERNAL TABLE payroll (department text, pay bigint) LOCATION ('payroll') FORMAT 'iceberg';
        CREATE TABLE stored AS TABLE payroll;
        CREATE VIEW docks WITH (security_barrier) AS SELECT * FROM payroll WHERE department = 'docks';
        CREATE VIEW stored_docks WITH (security_barrier) AS SELECT * FROM stored WHERE department = 'docks';
        CREATE ROLE ann LOGIN PASSWORD 'secret';
        GRANT SELECT ON docks, stored_docks TO ann""")
    ann = cluster.connect(user="ann", password="secret")
    if (seen := [rig.attempt(ann, "TABLE docks"), rig.attempt(ann, "TABLE payroll")]) != [[("docks", 100)], "42501"]:
        rig.undecided(f"the view and the table gave her {seen}")
    if (control := highest_pay("stored_docks")) is not None:
        rig.undecided(f"the plans of a stored table gave {control}")
    found = highest_pay("docks")
    rig.verdict(found is not None, f"she sees only {seen[0]}, and the plans tell her of a pay of {found}, where a hidden row has {HIDDEN_PAY}: {plan('docks', 1000)}")
