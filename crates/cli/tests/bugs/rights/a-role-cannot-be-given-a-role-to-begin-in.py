"""ALTER ROLE ... SET role failed with 42704. A session now begins in that role, and RESET ROLE returns to it, while its user is a member."""
import rig

WHO = "SELECT session_user::text, current_user::text"
with rig.Cluster() as cluster:
    admin = cluster.connect()
    admin.execute("CREATE ROLE owners; CREATE ROLE deployer LOGIN IN ROLE owners")
    rig.attempt(admin, "ALTER ROLE deployer SET role = owners")
    found = admin.execute("SELECT rolconfig FROM pg_roles WHERE rolname = 'deployer'").fetchall()
    deployer = cluster.connect(user="deployer")
    for step in ["SELECT", "SET ROLE NONE", "RESET ROLE"]:
        deployer.execute(step)
        found += deployer.execute(WHO).fetchall()
    admin.execute("REVOKE owners FROM deployer")
    found += cluster.connect(user="deployer").execute(WHO).fetchall()
    expected = [(["role=owners"],)] + [("deployer", "owners"), ("deployer", "deployer")] * 2
    rig.verdict(found != expected, f"expected {expected}, found {found}")
