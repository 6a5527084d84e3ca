"""Visits the console of the cluster that the command line names: the program, and the cluster's folder."""

import base64
import json
import shutil
import ssl
import subprocess
import sys
import threading
import urllib.error
import urllib.request
from concurrent.futures import Future
from pathlib import Path

import psycopg
from playwright.sync_api import expect

PROGRAM, FOLDER = sys.argv[1], Path(sys.argv[2])
complaints = []
API = {"X-Ledgerline-Console": "1"}
expect.set_options(timeout=60_000)


def status():
    return json.loads(subprocess.check_output([PROGRAM, "status", "--json", "--dir", FOLDER]))


CONSOLE = status()["console"]
IS_GUARDED = CONSOLE.startswith("https")
PASSWORDS = {"ledgerline": (FOLDER / "secrets/password").read_text().strip(), "ann": "h\u00fcnter:2", "bob": "b"}
TLS = ssl.create_default_context(cafile=FOLDER / "secrets/ca.crt")


def connect(user, **options):
    return psycopg.connect(status()["dsn"], user=user, password=PASSWORDS[user], autocommit=True, **options)


def in_background(connection, sql):
    """Its thread does not keep a failed test from ending."""
    outcome = Future()

    def run():
        try:
            outcome.set_result(connection.execute(sql))
        except psycopg.Error as error:
            outcome.set_exception(error)

    threading.Thread(target=run, daemon=True).start()
    return outcome


def request(url, user="ledgerline", password=None, method="GET", headers=None):
    """The status and the body."""
    if user:
        login = base64.b64encode(f"{user}:{password or PASSWORDS[user]}".encode()).decode()
        headers = {"Authorization": f"Basic {login}", **(headers or {})}
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=TLS))
    try:
        with opener.open(urllib.request.Request(url, method=method, headers=headers or {})) as response:
            return response.status, response.read().decode()
    except urllib.error.HTTPError as refusal:
        return refusal.code, refusal.read().decode()


def log_in(page, user, password=None):
    page.fill("[name=user]", user)
    page.fill("[name=password]", password or PASSWORDS[user])
    page.click("#login button")


def visit(browser, url, user="ledgerline"):
    # Chromium does not know the cluster's authority. `request` checks the certificate.
    page = browser.new_page(ignore_https_errors=True)
    page.set_default_timeout(60_000)
    page.on("pageerror", lambda error: complaints.append(error))
    page.on("request", lambda sent: sent.url.startswith(url) or complaints.append(f"fetched {sent.url}"))
    page.on("dialog", lambda dialog: dialog.type == "confirm" or complaints.append(dialog.message))
    page.on("dialog", lambda dialog: dialog.accept())
    page.goto(url)
    if not IS_GUARDED and user != "ledgerline":
        page.click("#user")
    if IS_GUARDED or user != "ledgerline":
        log_in(page, user, "wrong")
        expect(page.locator("#refusal")).to_contain_text("password authentication failed")
        expect(page.locator(".copy b")).to_have_count(0)
        log_in(page, user)
    expect(page.locator("#user")).to_have_text(user)
    return page


def launch(playwright):
    chromium = shutil.which("chromium") or sys.exit("Chromium is missing; scripts/test installs it")
    return playwright.chromium.launch(executable_path=chromium)
