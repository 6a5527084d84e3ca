"""Uses the web console in headless Chromium, as an operator, an analyst and a hostile site would.

Arguments: the program, and the folder of a healthy cluster of four hosts with one segment each.
"""

import http.server
import json
import os
import random
import re
import signal
import socket
import threading
from urllib.parse import urlsplit

import psycopg
from browsing import API, CONSOLE, IS_GUARDED, PASSWORDS, TLS, complaints, connect, in_background, launch, request, status, visit
from playwright.sync_api import expect, sync_playwright
from prometheus_client.parser import text_string_to_metric_families

HOSTILE = "</td><img src=x onerror=window.hacked=1><script>window.hacked=1</script>"
ENDLESS = f"SELECT '{HOSTILE}', count(*) FROM t a, t b, t c WHERE md5(a.s || b.s || c.s) = ''"
# Every row goes to one segment, and is sorted on disk there.
SKEWED = "SELECT max(r) FROM (SELECT rank() OVER (PARTITION BY n / n ORDER BY s) r FROM t) ranked"


def the_map_has_every_copy(page):
    expect(page.locator("#health")).to_have_text("Healthy")
    for kind, count in [(".host", 4), (".copy.primary", 4), (".copy.mirror", 4), (".leader", 1), (".standby", 2)]:
        expect(page.locator(f"#map {kind}")).to_have_count(count)
    assert "MiB of 256 MiB" in page.locator("#map .copy").first.get_attribute("title")


def stages_show_rows_spill_and_skew(page, admin):
    admin.execute(f"SET ledgerline.force_spill = on; EXPLAIN ANALYZE {SKEWED}; RESET ALL")
    page.locator("#ended tr", has_text="PARTITION BY").click()
    expect(page.locator(".motion", has_text="Redistribute")).to_have_text(re.compile("4:4 . 30K rows .* skew 4.0"))
    window = page.locator(".stage", has_text="Window")
    expect(window.locator("dl .warn dt")).to_have_text(["Spill", "Skew"])
    expect(page.locator(".stage")).to_have_count(3)


def records_and_locks_are_shown(page, admin):
    with admin.transaction():
        admin.execute("LOCK TABLE t")
        waiting = in_background(connect("ledgerline"), "DELETE FROM t WHERE n < 0")
        expect(page.locator("#locks tr", has_text="waiting")).to_contain_text(str(admin.info.backend_pid))
    waiting.result(60)
    expect(page.locator("#archive")).to_have_text("This cluster has no archive.")
    expect(page.locator("#moves")).to_have_text("Nothing is waiting to move.")
    page.click("nav >> text=History")
    statement = page.locator("#records tr", has_text="PARTITION BY")
    statement.locator("summary").click()
    expect(statement.locator(".plan")).to_contain_text("Redistribute Motion")
    page.click("nav >> text=Top statements")
    expect(page.locator("#records")).to_contain_text("generate_series($1, $2)")
    page.click("nav >> text=Audit")
    expect(page.locator("#records tr", has_text="CREATE ROLE")).to_have_count(2)
    expect(page.locator("#records")).not_to_contain_text(PASSWORDS["ann"])
    page.click("nav >> text=Cluster")
    assert json.loads(request(f"{CONSOLE}/api/records/statements", "bob", headers=API)[1]) == []


def metrics_name_the_query(query_id):
    code, text = request(f"{CONSOLE}/metrics")
    samples = [sample for family in text_string_to_metric_families(text) for sample in family.samples]

    def named(name):
        return [sample for sample in samples if sample.name == f"ledgerline_{name}"]

    assert code == 200 and [sample.value for sample in named("process_up")] == [1] * 11, text
    assert [sample.labels["query_id"] for sample in named("query_progress_ratio")] == [query_id], text
    assert named("queries_duration_seconds_count")[0].value == sum(sample.value for sample in named("queries_total")) > 0
    assert query_id not in request(f"{CONSOLE}/metrics", "bob")[1]


def others_cannot_cancel(browser, query_id):
    cancel = f"{CONSOLE}/api/queries/{query_id}/cancel"
    assert request(cancel, "bob", method="POST", headers=API) == (200, '{"cancelled":false}')
    assert json.loads(request(f"{CONSOLE}/api/queries/{query_id}", "bob", headers=API)[1]) == {"query": None, "nodes": []}
    assert request(cancel, "ann", "wrong", method="POST", headers=API)[0] == 401
    assert request(cancel, method="POST")[0] == 403
    assert request(cancel, headers=API)[0] == 404
    if IS_GUARDED:
        assert [request(f"{CONSOLE}/{path}", None, headers=API)[0] for path in ["metrics", "api/overview"]] == [401] * 2
    else:
        assert request(cancel, method="POST", headers={**API, "Host": "rebound.example"})[0] == 403

    class Site(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            self.send_response(200)
            self.end_headers()

    site = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Site)
    threading.Thread(target=site.serve_forever, daemon=True).start()
    page = browser.new_page(ignore_https_errors=True)
    page.goto(f"http://127.0.0.1:{site.server_port}")
    forge = "([url, options]) => fetch(url, { method: 'POST', ...options }).then(() => 'sent', () => 'blocked')"
    assert page.evaluate(forge, [cancel, {"headers": API}]) == "blocked"
    assert page.evaluate(forge, [cancel, {"headers": API, "mode": "no-cors", "credentials": "include"}]) == "sent"


def garbage_is_shrugged_off():
    address, dice = (urlsplit(CONSOLE).hostname, urlsplit(CONSOLE).port), random.Random(1)
    idlers = [socket.create_connection(address) for _ in range(300)]
    openings = [b"", b"GET /", b"POST /api/queries/1/cancel HTTP/1.1\r\n", b"GET /metrics HTTP/1.1\r\nAuthorization: Basic "]
    for _ in range(200):
        try:
            with socket.create_connection(address) as plain:
                with TLS.wrap_socket(plain, server_hostname=address[0]) if IS_GUARDED and dice.random() < 0.5 else plain as door:
                    door.sendall(dice.choice(openings) + dice.randbytes(dice.choice([1, 100, 100_000])) + b"\r\n\r\n")
        except OSError:
            pass
    assert request(f"{CONSOLE}/api/queries/1%20OR%20true", headers=API)[0] == 404
    assert request(f"{CONSOLE}/api/overview", "a\0b", "c", headers=API)[0] == 401
    assert request(f"{CONSOLE}/api/overview", headers=API)[0] == 200
    for idler in idlers:
        idler.close()


def a_standbys_page_outlives_the_leader(browser, leaders_page):
    processes = status()["processes"]
    leader = next(process["host"] for process in processes if process["role"] == "coordinator")
    consoles = json.loads(request(f"{CONSOLE}/api/overview", headers=API)[1])["consoles"]
    page = visit(browser, next(url for url in consoles if url != CONSOLE))
    os.kill(next(it["pid"] for it in processes if it["host"] == leader and it["role"] == "host"), signal.SIGKILL)
    expect(page.locator(".host.lost h3 > :first-child")).to_have_text(leader)
    expect(page.locator("#health")).to_have_text("Degraded")
    expect(page.locator("#history")).to_contain_text("primary lost")
    expect(leaders_page.locator("#trouble a")).to_have_count(2)
    assert request(f"{status()['console']}/api/overview", headers=API)[0] == 200


with sync_playwright() as playwright, connect("ledgerline") as admin:
    browser = launch(playwright)
    admin.execute("CREATE TABLE t AS SELECT n, md5(n::text) s FROM generate_series(1, 30000) n DISTRIBUTED BY (n)")
    for name in ["ann", "bob"]:
        admin.execute(f"CREATE USER {name} PASSWORD '{PASSWORDS[name]}'; GRANT SELECT ON t TO {name}")
    # The console's own calls do not follow its visitor's search path.
    admin.execute("""CREATE FUNCTION pg_cancel_backend(int) RETURNS bool LANGUAGE sql AS 'SELECT false';
                     ALTER ROLE ann SET search_path = public, pg_catalog""")
    operators = visit(browser, CONSOLE)
    the_map_has_every_copy(operators)
    stages_show_rows_spill_and_skew(operators, admin)
    records_and_locks_are_shown(operators, admin)
    garbage_is_shrugged_off()

    endless = in_background(connect("ann"), ENDLESS)
    row = operators.locator("#open tr", has_text="running")
    expect(row).to_contain_text(HOSTILE)
    query_id = row.locator(".id").inner_text()
    row.locator(".id").click()
    expect(operators.locator("#detail pre")).to_have_text(ENDLESS)
    # Metrics name a query once its time is in seconds.
    expect(row.locator(".number").first).to_have_text(re.compile(r"\d s$"))
    assert operators.evaluate("window.hacked") is None and operators.locator("main img, main script").count() == 0
    metrics_name_the_query(query_id)

    expect(visit(browser, CONSOLE, "bob").locator("#open")).to_have_text("Nothing is running.")
    others_cannot_cancel(browser, query_id)
    anns = visit(browser, CONSOLE, "ann")
    expect(anns.locator("#open .running")).to_have_count(1)
    assert not endless.done()
    anns.click("#open button")
    assert isinstance(endless.exception(60), psycopg.errors.QueryCanceled)
    expect(operators.locator("#detail h2")).to_contain_text("cancelled")

    a_standbys_page_outlives_the_leader(browser, operators)
    assert not complaints, complaints
