"""The console hides nothing, cancels whatever it lists, and never passes old or partial figures for whole and new ones.

Arguments: the program, the folder of a healthy cluster of four hosts, and optionally the checks to run.
"""

import os
import signal
import subprocess
import sys
import time
from contextlib import ExitStack, contextmanager

import psycopg
from browsing import CONSOLE, FOLDER, PASSWORDS, PROGRAM, complaints, connect, in_background, launch, log_in, status, visit
from playwright.sync_api import Page, expect, sync_playwright

ENDLESS = "SELECT count(*) FROM t a, t b, t c WHERE md5(a.s || b.s || c.s) = ''"
PASSWORDS.update({"ops:eve": "a:b", "solo": "s"})


def first(role):
    return next(process for process in status()["processes"] if process["role"] == role)


def connect_to(coordinator):
    ports = psycopg.conninfo.conninfo_to_dict(status()["dsn"])["port"].split(",")
    return connect("ledgerline", host="127.0.0.1", port=ports[int(coordinator["host"][1:])])


@contextmanager
def paused(pid):
    os.kill(pid, signal.SIGSTOP)
    try:
        yield
    finally:
        os.kill(pid, signal.SIGCONT)


def cancel(page, text, outcome):
    # The page may still list the statement before.
    page.reload()
    page.locator("#open tr", has_text=text).locator("button").click()
    assert isinstance(outcome.exception(60), psycopg.errors.QueryCanceled)


def a_name_may_have_a_colon(page):
    page.click("#user")
    log_in(page, "ops:eve")
    expect(page.locator("#user")).to_have_text("ops:eve")


def one_connection_is_enough(page):
    with connect("solo") as solo:
        solo.execute("SELECT min(n) FROM t")
    admin.execute("ALTER ROLE solo CONNECTION LIMIT 1")
    page.click("#user")
    log_in(page, "solo")
    page.locator("#ended tr", has_text="min(n)").click()
    expect(page.locator("#detail pre")).to_have_text("SELECT min(n) FROM t")
    page.click("nav >> text=History")
    expect(page.locator("#records")).to_contain_text("min(n)")
    assert not admin.execute("SELECT * FROM gp_audit_log WHERE usename = 'solo' AND sqlstate = '53300'").fetchall()


def the_consoles_name_hides_nobody(page):
    with connect("bob", application_name="ledgerline console") as bob:
        cancel(page, "bob", in_background(bob, ENDLESS))
    page.click("nav >> text=History")
    expect(page.locator("#records tr", has_text=ENDLESS).first).to_contain_text("bob")
    expect(page.locator("#records")).not_to_contain_text("gp_segment_configuration")
    page.click("nav >> text=Audit")
    expect(page.locator("#records tr", has_text="login").filter(has_text="bob")).to_have_count(1)


def cut_texts_and_old_records_are_marked(page):
    tables = [f"a_table_with_a_long_name_{number}" for number in range(4)]
    for table in tables:
        admin.execute(f"CREATE TABLE {table} (n int)")
    page.click("nav >> text=Audit")
    expect(page.locator("#records .age")).to_contain_text("As of")
    admin.execute(f"GRANT SELECT ON {', '.join(tables)} /* {'x' * 5000} */ TO bob")
    page.click("#records .age button")
    grant = page.locator("#records tr", has_text="xxxx")
    expect(grant.locator("summary")).to_contain_text("x…")
    expect(grant.locator("td").nth(6)).to_contain_text("…")
    admin.execute(f"SELECT max(n) FROM t WHERE s <> '{'é' * 3000}'")
    page.click("nav >> text=Cluster")
    page.locator("#ended tr", has_text="é…").click()
    expect(page.locator("#detail pre")).to_contain_text("é…")


def the_audit_is_filtered_and_paged(page: Page) -> None:
    admin.execute("CREATE ROLE deputy SUPERUSER; SET ROLE deputy")
    for number in range(130):
        admin.execute(f"COMMENT ON TABLE t IS 'naïve {number}.'")
    admin.execute("RESET ROLE")
    page.click("nav >> text=Audit")
    page.fill(".pager input", "NAïVE")
    page.press(".pager input", "Enter")
    rows = page.locator(".audit tbody tr")
    expect(rows.filter(has_text="as deputy").filter(has_text="naïve")).to_have_count(100)
    # What comes later does not shift the pages.
    admin.execute("COMMENT ON TABLE t IS 'naïve again'")
    page.click(".pager >> text=Older")
    expect(rows).to_have_count(30)
    expect(rows.first).to_contain_text("naïve 29.")
    expect(page.locator(".pager >> text=Older")).to_be_disabled()
    assert page.evaluate("document.documentElement.scrollWidth <= innerWidth")
    page.fill(".pager input", "'; --")
    page.press(".pager input", "Enter")
    expect(page.locator(".audit")).to_contain_text("No entry has that text.")


def a_redrawing_keeps_the_focus(page: Page) -> None:
    with connect("ledgerline") as other:
        outcome = in_background(other, ENDLESS)
        button = page.locator("#open tr", has_text="md5").locator("button")
        button.focus()
        page.wait_for_function("(old) => !old.isConnected", arg=button.element_handle())
        page.keyboard.press("Enter")
        assert isinstance(outcome.exception(60), psycopg.errors.QueryCanceled)


def a_drained_host_is_marked(page: Page) -> None:
    subprocess.check_call([PROGRAM, "drain", "--host", "h3", "--dir", FOLDER])
    expect(page.locator("[data-host=h3] .badge.drained")).to_have_count(1)
    subprocess.check_call([PROGRAM, "undrain", "--host", "h3", "--dir", FOLDER])
    expect(page.locator(".badge.drained")).to_have_count(0)


def without_a_leader_the_silent_hosts_are_named(page: Page) -> None:
    processes = status()["processes"]
    others = sorted(it["host"] for it in processes if it["role"] == "standby")
    with ExitStack() as stack:
        for process in processes:
            if process["host"] in others and process["role"] in ("host", "standby") and process["pid"]:
                stack.enter_context(paused(process["pid"]))
        expect(page.locator("#trouble")).to_contain_text(f"no leader, and these hosts do not answer: {', '.join(others)}")


def whatever_runs_can_be_cancelled(page):
    with connect("ledgerline") as other:
        cancel(page, "LOOP", in_background(other, "DO $$ DECLARE n int8 := 0; BEGIN LOOP n := n + 1; END LOOP; END $$"))
        other.execute("CREATE PROCEDURE spin() LANGUAGE plpgsql AS 'BEGIN LOOP PERFORM max(s) FROM t; END LOOP; END'")
        cancel(page, "CALL", in_background(other, "CALL spin()"))
        with admin.transaction():
            admin.execute("LOCK TABLE t")
            cancel(page, "DELETE", in_background(other, "DELETE FROM t"))


def so_can_a_cursor(page):
    with connect("ledgerline") as other:
        other.execute("BEGIN")
        other.execute(f"DECLARE c CURSOR FOR {ENDLESS}")
        cancel(page, "DECLARE", in_background(other, "FETCH 10 FROM c"))
        other.execute("ROLLBACK")


def a_panel_comes_back_with_its_coordinator(page):
    standby = first("standby")
    with connect_to(standby) as other:
        other.execute("SELECT sum(n) FROM t")
    query_id = page.locator("#ended tr", has_text="sum(n)").locator(".id").inner_text()
    with paused(standby["pid"]):
        page.evaluate(f"location.hash = '{query_id}'")
        expect(page.locator("#detail")).to_contain_text("no longer kept")
    expect(page.locator("#detail pre")).to_have_text("SELECT sum(n) FROM t")


def figures_that_stop_coming_are_marked(page):
    page.route("**/api/overview", lambda _never_answered: None)
    expect(page.locator("#trouble")).to_contain_text("slow to answer")


def a_failing_coordinator_is_not_healthy(page):
    expect(page.locator("#health")).to_have_text("Healthy")
    host = first("standby")["host"]

    def standby():
        return next(it for it in status()["processes"] if it["role"] == "standby" and it["host"] == host)

    deadline = time.monotonic() + 120
    down = "SELECT hostname FROM gp_segment_configuration WHERE content = -1 AND status = 'd'"
    while (seen := standby())["state"] != "failing" or (host,) not in admin.execute(down).fetchall():
        assert time.monotonic() < deadline, f"the view never had it down while status had it failing: {seen}"
        if seen["state"] == "up":
            os.kill(seen["pid"], signal.SIGKILL)
        time.sleep(0.5)
    page.reload()
    verdict = page.locator("#health .badge").inner_text()
    assert verdict == "Degraded" or standby()["state"] == "up", verdict


def a_selection_hides_no_death(page):
    page.locator("[data-host=h3] h3 span").dblclick(position={"x": 4, "y": 8})
    assert page.evaluate("getSelection().toString()")
    os.kill(next(it["pid"] for it in status()["processes"] if it["host"] == "h3" and it["role"] == "host"), signal.SIGKILL)
    expect(page.locator("#figures dd").first).to_have_text("3 of 4")
    expect(page.locator("#map.paused")).to_have_count(1)


CHECKS = [
    a_name_may_have_a_colon,
    one_connection_is_enough,
    the_consoles_name_hides_nobody,
    cut_texts_and_old_records_are_marked,
    the_audit_is_filtered_and_paged,
    a_redrawing_keeps_the_focus,
    whatever_runs_can_be_cancelled,
    so_can_a_cursor,
    a_panel_comes_back_with_its_coordinator,
    figures_that_stop_coming_are_marked,
    a_drained_host_is_marked,
    a_failing_coordinator_is_not_healthy,
    a_selection_hides_no_death,
    without_a_leader_the_silent_hosts_are_named,
]
# After a failed check, closing a connection would wait for its endless statement.
signal.alarm(600)
with sync_playwright() as playwright, connect_to(first("coordinator")) as admin:
    browser = launch(playwright)
    admin.execute("CREATE TABLE t AS SELECT n, md5(n::text) s FROM generate_series(1, 30000) n DISTRIBUTED BY (n)")
    for name in ["bob", "ops:eve", "solo"]:
        admin.execute(f"""CREATE USER "{name}" PASSWORD '{PASSWORDS[name]}'; GRANT SELECT ON t TO "{name}" """)
    for check in CHECKS:
        if check.__name__ in sys.argv[3:] or len(sys.argv) == 3:
            visited = visit(browser, CONSOLE)
            check(visited)
            visited.close()
    assert not complaints, complaints
