"""After a mistaken DROP TYPE ... CASCADE, CREATE TABLE AS of the table's past gives 40001, "Run the transaction again", every time.

The DROP took a column with it, and copying the old rows is the natural way to get it back. No other transaction runs, and making the type
again does not help, so a client that retries 40001 never ends. A plain SELECT of the same moment works.
"""

import rig

with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    session = cluster.connect()
    session.execute("CREATE TYPE stage AS ENUM ('open', 'held'); CREATE TABLE crate (id int, stage stage); INSERT INTO crate VALUES (1, 'held')")
    session.execute("SELECT ledgerline.keep_snapshot('before')")
    save = "CREATE TABLE {} AS SELECT * FROM crate FOR SYSTEM_TIME AS OF 'before'"
    if rig.attempt(session, save.format("control")) != "SELECT 1":
        rig.undecided("the control failed")
    session.execute("DROP TYPE stage CASCADE")
    outcomes = [rig.attempt(session, save.format("rescue")) for _ in range(3)]
    session.execute("CREATE TYPE stage AS ENUM ('open', 'held')")
    outcomes += [rig.attempt(session, save.format("rescue_again")) for _ in range(3)]
    rig.verdict("40001" in outcomes, f"three tries, and three more with the type made again, gave {outcomes}")
