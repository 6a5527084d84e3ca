"""A session has an open cursor, and its DELETE waits for a lock. The console lists only the cursor's query as running.
That row's Cancel asks whether to cancel the cursor's query, and then cancels the DELETE.

Promise: docs/operating.md: the console "shows and allows just what `psql` would".
Cause: `openWork` in crates/console/page/queries.js leaves out the statement of any session that has an open query, and gives it to that query's Cancel.
Control: with CONTROL=1 there is no cursor, and the DELETE is listed.
"""

import os
import shutil
from concurrent.futures import ThreadPoolExecutor

import rig
from playwright.sync_api import expect, sync_playwright

with ThreadPoolExecutor() as pool, rig.Cluster(hosts=3, segments_per_host=1) as cluster, sync_playwright() as playwright:
    holder, writer = cluster.connect(), cluster.connect()
    holder.execute("CREATE TABLE event AS SELECT n FROM generate_series(1, 30000) n; CREATE TABLE payment (id int)")
    holder.execute("BEGIN; LOCK TABLE payment")
    writer.execute("BEGIN")
    if "CONTROL" not in os.environ:
        writer.execute("DECLARE pairs CURSOR FOR SELECT * FROM event a, event b; FETCH 1 FROM pairs")
    deletion = pool.submit(rig.attempt, writer, "DELETE FROM payment")
    page = playwright.chromium.launch(executable_path=shutil.which("chromium")).new_page()
    questions = []
    page.on("dialog", lambda dialog: questions.append(dialog.message) or dialog.accept())
    page.goto(cluster.status()["console"])
    expect(page.locator("#locks")).to_contain_text("DELETE", timeout=60_000)
    page.reload()
    expect(page.locator("#locks")).to_contain_text("DELETE", timeout=60_000)
    if "DELETE" in page.locator("#open").inner_text():
        rig.verdict(False, "the DELETE is listed")
    page.locator("#open tr", has_text="DECLARE").locator("button").click()
    page.wait_for_timeout(2000)
    holder.execute("ROLLBACK")
    rig.verdict(True, f"the DELETE is not listed. After {questions} it gave {deletion.result()}")
