"""Drives pgAdmin 4 as its page does: connects, lists a schema, opens the tabs of each kind of node, and edits rows in the grid."""

import builtins
import importlib.util
import json
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

import psycopg

SCHEMA = """
    CREATE SCHEMA freight;
    CREATE TABLE freight.shipper (id serial PRIMARY KEY, name text NOT NULL UNIQUE);
    CREATE TABLE freight.load (id int PRIMARY KEY, shipper int REFERENCES freight.shipper, miles numeric(8,1) CHECK (miles > 0));
    CREATE INDEX by_shipper ON freight.load (shipper);
    CREATE TABLE freight.event (day date) PARTITION BY RANGE (day);
    CREATE TABLE freight.event_2027 PARTITION OF freight.event FOR VALUES FROM ('2027-01-01') TO ('2028-01-01');
    CREATE VIEW freight.long_load AS SELECT * FROM freight.load WHERE miles > 500;
    CREATE MATERIALIZED VIEW freight.total AS SELECT sum(miles) FROM freight.load;
    CREATE FUNCTION freight.km(miles numeric) RETURNS numeric LANGUAGE sql AS 'SELECT miles * 1.609';
    CREATE PROCEDURE freight.purge() LANGUAGE plpgsql AS 'BEGIN DELETE FROM freight.load; END';
    COMMENT ON TABLE freight.load IS 'One for each truck';
    CREATE ROLE analyst;
    GRANT SELECT ON freight.load TO analyst;
    INSERT INTO freight.shipper (name) VALUES ('Acme'), ('Bolt')"""
TABS = ("obj", "sql", "stats", "dependency", "dependent")
# Of these kinds, each server has some of its own.
OWN = {"schema": "freight", "role": "analyst", "tablespace": "pg_default", "language": "plpgsql"}
SKIPPED = ("coll-catalog", "coll-extension", "coll-cast", "coll-foreign_data_wrapper")


class Browser:
    def __init__(self, folder: str) -> None:
        package = importlib.util.find_spec("pgadmin4")
        assert package and package.submodule_search_locations
        settings = {
            "DATA_DIR": folder,
            "SERVER_MODE": False,
            "MASTER_PASSWORD_REQUIRED": False,
            "USE_OS_SECRET_STORAGE": False,
            "UPGRADE_CHECK_ENABLED": False,
            "CONSOLE_LOG_LEVEL": 50,
        }
        Path(folder, "config_local.py").write_text("".join(f"{name} = {value!r}\n" for name, value in settings.items()))
        sys.path[:0] = [folder, *package.submodule_search_locations]
        vars(builtins)["SERVER_MODE"] = False
        config = importlib.import_module("config")
        vars(config)["SETTINGS_SCHEMA_VERSION"] = importlib.import_module("pgadmin.model").SCHEMA_VERSION
        app = importlib.import_module("pgadmin").create_app()
        app.PGADMIN_INT_KEY = ""
        app.PGADMIN_RUNTIME = False
        app.config.update(WTF_CSRF_ENABLED=False, sessions={})
        app.run_before_app_start()
        self.opened: set[str] = set()
        self.client = app.test_client()
        self.client.get("/browser/")

    def ask(self, path: str, body: Any = None) -> Any:
        response = self.client.get(path) if body is None else self.client.post(path, json=body)
        if response.status_code >= 500:
            print("failed:", path, response.text[:300])
        reply = response.get_json(silent=True)
        return reply.get("data", reply) if isinstance(reply, dict) else reply

    def walk(self, kind: str, ids: str, database: str) -> None:
        for collection in self.ask(f"/browser/{kind}/children/{ids}") or []:
            if collection["_type"] in SKIPPED:
                continue
            child = collection["_type"].removeprefix("coll-")
            for node in self.ask(f"/browser/{child}/nodes/{ids}/") or []:
                if node["label"] != {**OWN, "database": database}.get(child, node["label"]):
                    continue
                path = f"{ids}/{node['_id']}"
                is_first = child not in self.opened
                self.opened.add(child)
                tabs = [tab for tab in TABS if is_first and self.ask(f"/browser/{node['_type']}/{tab}/{path}") is not None]
                print(node["_type"], "" if child == "database" else node["label"], tabs)
                if node["inode"] and child != "partition":
                    self.walk(node["_type"], path, database)

    def result(self, editor: int) -> Any:
        while (reply := self.ask(f"/sqleditor/poll/{editor}"))["status"] in ("Busy", "NotInitialised"):
            time.sleep(0.02)
        return reply["result"]


def main(dsn: str, folder: str) -> None:
    connection = psycopg.connect(dsn, autocommit=True)
    connection.execute(SCHEMA)
    info = connection.info
    browser = Browser(folder)
    address = {"host": info.host, "port": info.port, "db": info.dbname, "username": info.user}
    server = browser.ask("/browser/server/obj/1/", {"name": "it", "role": None, "connection_params": [], **address})["node"]["_id"]
    print("connected:", browser.ask(f"/browser/server/connect/1/{server}", {"password": "none"})["connected"])
    browser.walk("server", f"1/{server}", info.dbname)

    ids = "SELECT oid, 'freight'::regnamespace::oid, 'freight.shipper'::regclass::oid FROM pg_database WHERE datname = current_database()"
    [(database, schema, table)] = connection.execute(ids)
    charts = "session_stats,tps_stats,ti_stats,to_stats,bio_stats"
    print(sorted(browser.ask(f"/dashboard/dashboard_stats/{server}/{database}?chart_names={charts}")))
    for panel in ("activity", "locks", "prepared", "config"):
        print(panel, isinstance(browser.ask(f"/dashboard/{panel}/{server}"), list))

    browser.ask(f"/sqleditor/initialize/viewdata/1/3/table/1/{server}/{database}/{table}", "")
    print("editable:", browser.ask("/sqleditor/view_data/start/1")["can_edit"], browser.result(1))
    columns = [{"name": name, "pos": position} for position, name in enumerate(("id", "name"))]
    change = {"updated": {"1": {"data": {"name": "Århus"}, "primary_keys": {"id": 2}}}, "columns": columns}
    print("saved:", browser.ask("/sqleditor/save/1", change)["status"])

    browser.ask(f"/sqleditor/initialize/sqleditor/2/1/{server}/{database}", {"dbname": info.dbname})
    browser.ask("/sqleditor/query_tool/start/2", {"sql": "SELECT * FROM freight.shipper ORDER BY id"})
    print(json.dumps(browser.result(2)))
    print(sorted(browser.ask("/sqleditor/autocomplete/2", ["SELECT * FROM freight.lo"] * 2)["result"]))
    print(browser.ask(f"/browser/table/count_rows/1/{server}/{database}/{schema}/{table}"))


with tempfile.TemporaryDirectory() as temporary:
    main(sys.argv[1], temporary)
