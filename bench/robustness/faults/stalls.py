"""Staged failures in which something could wait for ever, or be rolled back for nothing. Each has a cluster of its own.

The clients of the random faults give up by themselves. These follow one
client, which has no time-out and no keepalive of its own.
"""

import itertools
import json
import os
import re
import subprocess
import threading
import time
from collections import Counter
from concurrent.futures import Future, wait
from contextlib import ExitStack, suppress
from pathlib import Path

import psycopg
from promises.check import PROMISED_RECOVERY

from .rig import HEALTH_TIMEOUT, HOSTS, PORT, Rig, Stuck, address, paused, traced, wait_for
from .soak import Office, meanwhile

# How soon a peer that has vanished must be found.
DETECTION_SECONDS = 30
# Long enough for the kernel's window probes, left to themselves, to be further apart than that.
NOT_READING_SECONDS = 30
# What a former leader may keep. With the code that it has run, this is about the soak's allowance.
KEPT_MEBIBYTES = 8
CONGESTED_SECONDS = 45
HEALED_AFTER_SECONDS = 6.7
# By then, every statement that the failure itself interrupted has been started again.
FAILOVER_SECONDS = 10
# A scan that is handed to a quicker copy is logged alike, but keeps its work and blames nobody.
RERUN = r"(?m)^(?!.*other copies can finish the scan sooner).*running a statement again"
LARGE_RESULT = "SELECT n, repeat('x', 1000) FROM generate_series(1, 100000) n"


def require(holds, otherwise):
    if not holds:
        raise Stuck(otherwise)


def connect(rig, host=None):
    only = {"host": address(host), "port": PORT} if host else {}
    return psycopg.connect(rig.dsn, autocommit=True, prepare_threshold=None, keepalives=0, connect_timeout=5, **only)


def in_background(work, *arguments):
    """Unlike an executor's thread, one that hangs does not keep the trial from ending."""
    future = Future()

    def run():
        try:
            future.set_result(work(*arguments))
        except Exception as error:
            future.set_exception(error)

    threading.Thread(target=run, daemon=True).start()
    return future


def hosts_with(rig, role):
    return [process["host"] for process in rig.await_health()["processes"] if process["role"] == role]


def roles_in(status):
    return {(it["host"], it["segment"], it["role"]) for it in status["processes"] if it["segment"] is not None}


def roles(rig):
    return roles_in(rig.status())


def roles_at_home(rig):
    """A cluster that was slow to start can be healthy while some of its primaries are still on their way home."""

    def roles_if_settled():
        status = rig.status()
        return status["healthy"] and not status["moving"] and len(roles_in(status)) == 2 * len(rig.segments) and roles_in(status)

    home = wait_for(roles_if_settled, PROMISED_RECOVERY, every=0.3)
    require(home, "the roles never went home after the start")
    return home


def leader_loses_power_and_wins_again(rig):
    connect(rig).execute("CREATE TABLE t AS SELECT n FROM generate_series(1, 1000) n DISTRIBUTED BY (n)")
    for _ in range(8):
        [leader], standbys = hosts_with(rig, "coordinator"), hosts_with(rig, "standby")
        call = in_background(connect(rig, standbys[0]).execute, "SELECT pg_sleep(10), count(*) FROM t")
        time.sleep(1)
        rig.cut_power(leader)
        rig.start(leader)
        require(wait([call], DETECTION_SECONDS).done, "a session through a standby hangs after the leader lost power")
        require(call.result().fetchone()[1] == 1000, "a read that outlived its leader is wrong")
        if hosts_with(rig, "coordinator") == [leader]:
            return
    raise Stuck("the leader never won again, so nothing was tested")


def standby_is_cut_from_the_leader(rig):
    [leader], [standby, _] = hosts_with(rig, "coordinator"), hosts_with(rig, "standby")
    writer = connect(rig, standby)
    writer.execute("CREATE TABLE t AS SELECT 0 AS n")
    writer.execute("BEGIN; UPDATE t SET n = 1")
    # The second statement of each needs the leader.
    calls = [in_background(session.execute, "SELECT pg_sleep(2); TABLE t") for session in (writer, connect(rig, standby))]
    time.sleep(1)
    with rig.cut([(leader, standby), (standby, leader)]):
        require(not wait(calls, DETECTION_SECONDS).not_done, "calls through a standby that is cut off hang")
        require(all(map(Future.exception, calls)), "a standby that is cut off answered")
    rig.await_health()
    require(connect(rig, standby).execute("UPDATE t SET n = n + 10 RETURNING n").fetchall() == [(10,)], "a lost write was kept")


def standby_is_cut_from_the_other(rig):
    """One of the two hosts keeps its primaries, so the other's coordinator must end its sessions and forward new ones."""
    standbys = hosts_with(rig, "standby")
    connect(rig).execute("CREATE TABLE t AS SELECT n FROM generate_series(1, 1000) n DISTRIBUTED BY (n)")
    sessions = [connect(rig, host) for host in standbys]
    with rig.cut([standbys, standbys[::-1]]):
        calls = [in_background(session.execute, "SELECT count(*) FROM t") for session in sessions]
        require(not wait(calls, DETECTION_SECONDS).not_done, "a read through a standby that is cut from a primary hangs")
        require(not all(map(Future.exception, calls)), "neither standby could answer")
        calls = [in_background(lambda host: connect(rig, host).execute("UPDATE t SET n = n + 1").rowcount, host) for host in standbys]
        require(not wait(calls, DETECTION_SECONDS).not_done and [call.result() for call in calls] == [1000, 1000], "new clients are not served")


def reads_go_forward_while_the_leaders_log_lags(rig):
    """Each of the leader's threads stalls after it has sent something, so the standbys may apply a commit first."""
    [leader] = [it for it in rig.await_health()["processes"] if it["role"] == "coordinator"]
    writer = connect(rig, leader["host"])
    writer.execute("CREATE VIEW v AS SELECT 0 AS n")
    serials = itertools.count(1)
    latest, steps_back = [0], []

    def write(done):
        while not done.is_set():
            writer.execute(f"CREATE OR REPLACE VIEW v AS SELECT {next(serials)} AS n")

    def reader(host):
        def read(done):
            session = connect(rig, host)
            while not done.is_set():
                seen_before = latest[0]
                [seen] = session.execute("TABLE v").fetchone()
                if seen < seen_before:
                    steps_back.append(f"{host} showed {seen} after {seen_before}")
                latest[0] = max(latest[0], seen)

        return read

    with traced([leader["pid"]], "write,writev,sendto,sendmsg", "delay_exit=5ms"), meanwhile(write, *map(reader, HOSTS[:3] * 2)):
        time.sleep(20)
        # The tracer may get little of a busy machine, so the stalls go on until enough has been committed under them.
        wait_for(lambda: latest[0] > 10, 300)
    require(latest[0] > 10, "hardly anything was committed, so nothing was tested")
    require(not steps_back, f"{len(steps_back)} reads went back in time: {steps_back[:3]}")


def leader_is_cut_from_a_segment(rig):
    connect(rig).execute("CREATE TABLE t AS SELECT n FROM generate_series(1, 1000) n DISTRIBUTED BY (n)")
    [leader] = hosts_with(rig, "coordinator")
    homes = [{host for host, its, _ in roles(rig) if its == segment} for segment in rig.segments]
    far = next(hosts for hosts in homes if leader not in hosts and HOSTS[-1] in hosts)

    def is_served():
        try:
            with connect(rig) as session:
                return session.execute("SET statement_timeout = '3s'") and session.execute("UPDATE t SET n = n + 1").rowcount == 1000
        except psycopg.OperationalError:
            return False

    def term():
        return wait_for(lambda: rig.status().get("term"), 10)

    # When the hosts are really gone, nobody is better placed.
    first_term = term()
    with paused(*(it["pid"] for it in rig.status()["processes"] if it["host"] in far and it["segment"] is not None)):
        time.sleep(15)
    require(rig.await_health()["term"] == first_term, "the leader changed, though no coordinator could reach the segment")
    wait_for(lambda: len(roles(rig)) == 2 * len(rig.segments), PROMISED_RECOVERY, every=0.3)

    with rig.cut([pair for host in far for pair in ((leader, host), (host, leader))]):
        began = time.monotonic()
        time.sleep(1)
        require(wait_for(is_served, PROMISED_RECOVERY / 2, every=0.2), "a leader that is cut from a segment stays leader")
        print(f"service resumed {time.monotonic() - began:.1f} s after the leader was cut from a segment", flush=True)
        second_term = term()
        time.sleep(15)
        require(term() == second_term and is_served(), "the leadership moved again while the cut stayed as it was")


def clients_vanish(rig):
    """Each is in a transaction that has updated a table of its own. So are some that only stop reading, and must survive."""
    vias = {"direct": hosts_with(rig, "coordinator")[0], "forwarded": hosts_with(rig, "standby")[0]}
    blocker = connect(rig)
    blocker.execute("CREATE TABLE contended AS SELECT 0 AS n")
    blocker.execute("BEGIN; LOCK TABLE contended")

    def begin(table, via):
        session = connect(rig, vias[via])
        session.execute(f"CREATE TABLE {table} AS SELECT 0 AS n")
        session.execute(f"BEGIN; UPDATE {table} SET n = 1")
        return session

    def send_unread(session, *messages):
        """Sends statements one after another, and reads no reply."""
        session.pgconn.enter_pipeline_mode()
        for message in messages:
            session.pgconn.send_query_params(message.encode(), None)
        session.pgconn.pipeline_sync()

    def be_in_copy(session, table):
        session.pgconn.exec_(f"COPY {table} FROM STDIN".encode())
        session.pgconn.put_copy_data(b"1\n" * 100000)
        session.pgconn.flush()

    waits_for_lock = "UPDATE contended SET n = 1"
    early = {"not_reading": lambda session, _: send_unread(session, LARGE_RESULT)}
    late = {
        "idle": lambda *_: None,
        "unacknowledged": lambda session, _: send_unread(session, "SELECT pg_sleep(3)", LARGE_RESULT),
        "copying": be_in_copy,
        "waiting": lambda session, _: send_unread(session, waits_for_lock),
        "waiting_with_more_sent": lambda session, _: send_unread(session, waits_for_lock, *[f"SELECT '{'x' * 10000}'"] * 50),
    }
    slow = {via: begin(f"slow_{via}", via) for via in vias}
    thinking = {via: begin(f"thinking_{via}", via) for via in vias}
    for session in slow.values():
        session.pgconn.send_query(LARGE_RESULT.encode())
    with rig.doomed_clients():
        doomed = {(state, via): begin(f"{state}_{via}", via) for state in early | late for via in vias}
        for states, pause in (early, NOT_READING_SECONDS), (late, 1):
            for (state, via), session in doomed.items():
                if state in states:
                    states[state](session, f"{state}_{via}")
            time.sleep(pause)
    vanished = time.monotonic()

    def update(table):
        rows = connect(rig).execute(f"UPDATE {table} SET n = n + 10 RETURNING n").fetchall()
        require(rows == [(10,)], f"the writes to {table} of a client that vanished were kept")
        return time.monotonic() - vanished

    # Before Linux 6.15 the kernel cannot be made to probe a closed window often.
    can_cap_backoff = os.path.exists("/proc/sys/net/ipv4/tcp_rto_max_ms")
    updates = {f"{state}_{via}": in_background(update, f"{state}_{via}") for state, via in doomed if can_cap_backoff or state not in early}
    wait(updates.values(), DETECTION_SECONDS)
    locked = [table for table, future in updates.items() if not future.done()]
    require(not locked, f"clients that vanished still hold their locks: {', '.join(locked)}")
    waits = [future.result() for future in updates.values()]
    print(f"{len(waits)} clients that vanished were found after {min(waits):.1f} to {max(waits):.1f} s", flush=True)
    for via, session in slow.items():
        require(session.pgconn.get_result().ntuples == 100000, f"a {via} client that was slow to read was cut off")
        session.pgconn.get_result()
    for session in *slow.values(), *thinking.values():
        require(session.execute("COMMIT").statusmessage == "COMMIT", "a live client lost its transaction")


def roles_go_home_under_writers(rig):
    """The writers overlap, so there is never a moment without an open transaction. Two of them also queue for a lock."""
    home, done, committed = roles_at_home(rig), threading.Event(), []
    connect(rig).execute("CREATE TABLE t (n int) DISTRIBUTED BY (n); CREATE TABLE counter AS SELECT 0 AS n")

    def write(takes_lock):
        session = connect(rig)
        while not done.is_set():
            with session.transaction():
                session.execute("INSERT INTO t SELECT generate_series(1, 100)")
                time.sleep(0.1)
                if takes_lock:
                    session.execute("UPDATE counter SET n = n + 1")
                with session.cursor().copy("COPY t FROM STDIN") as copy:
                    copy.write("".join(f"{n}\n" for n in range(100)))
            committed.append(1)

    for fail in rig.kill_hosts, rig.cut_power:
        fail(HOSTS[-1])
        is_replaced = lambda: (status := rig.status())["takes_writes"] and not any(it["host"] == HOSTS[-1] and it["role"] == "primary" for it in status["processes"])
        require(wait_for(is_replaced, PROMISED_RECOVERY, every=0.3), "the host was never replaced")
        done.clear()
        writers = [in_background(write, number < 2) for number in range(6)]
        rig.start(HOSTS[-1])
        is_home = wait_for(lambda: roles(rig) == home, PROMISED_RECOVERY, every=0.3)
        done.set()
        errors = [f"{error.sqlstate} {error}" for error in map(Future.exception, writers) if error]
        require(not errors, f"writes failed as roles went home: {errors}")
        require(is_home, "the writers kept the roles from going home")
    require(connect(rig).execute("SELECT count(*) FROM t").fetchone() == (200 * len(committed),), "rows are missing")


def roles_go_home_after_a_short_partition(rig):
    """The partition heals just after the kernel's fifth retransmission, so rows are left waiting on links that look open."""
    home, done = roles_at_home(rig), threading.Event()
    connect(rig).execute("CREATE TABLE t AS SELECT n FROM generate_series(1, 2000) n DISTRIBUTED BY (n); CREATE TABLE copies (n int) DISTRIBUTED BY (n)")

    def repeat(statement):
        session = connect(rig, HOSTS[0])
        while not done.is_set():
            session.execute(statement)

    victim = HOSTS[-1]
    workers = [in_background(repeat, "SELECT count(*) FROM t a JOIN t b ON a.n + 1 = b.n - 1") for _ in range(6)]
    time.sleep(2)
    with rig.cut([pair for other in HOSTS[:-1] for pair in ((victim, other), (other, victim))]):
        time.sleep(HEALED_AFTER_SECONDS)
    workers += [in_background(repeat, "INSERT INTO copies SELECT n + 1 FROM t WHERE n < 200") for _ in range(4)]
    # No role goes home sooner than this. A link that times out later would fail whatever had been sent on it.
    time.sleep(2)
    timed_out = connections_timed_out()
    is_home = wait_for(lambda: roles(rig) == home, PROMISED_RECOVERY, every=0.3)
    time.sleep(5)
    timed_out = connections_timed_out() - timed_out
    done.set()
    errors = [f"{error.sqlstate} {error}" for error in map(Future.exception, workers) if error]
    require(not errors, f"statements failed after the partition had healed: {errors}")
    require(is_home, "the roles never went home")
    require(not timed_out, f"{timed_out} connections timed out well after the partition had healed")


def open_writes_outlast_cuts(rig):
    """A host is cut off, from all the others or from one, at each point of a transaction. Its client must notice nothing."""
    victim = HOSTS[-1]
    home = roles_at_home(rig)
    session = connect(rig, HOSTS[0])
    session.execute("CREATE TABLE t (n bigint, hash text) DISTRIBUTED BY (n); SET ledgerline.load_round_bytes = 500000")
    rows = "SELECT n, md5(n::text) FROM generate_series({}, {}) n"

    def between_statements(cut):
        cut()
        session.execute(f"INSERT INTO t {rows.format(100_001, 2_000_000)}")

    def inside_a_statement(cut):
        primaries = [Path(it["dir"]) for it in rig.status()["processes"] if (it["host"], it["role"]) == (victim, "primary")]

        def files():
            return {file for folder in primaries for part in ("incoming", "files") for file in (folder / part).iterdir()}

        before = files()
        # A file is written only when it is full, so large ones would all come at the statement's end.
        session.execute("SET LOCAL ledgerline.file_rows = 15000")
        inserted = in_background(session.execute, f"INSERT INTO t {rows.format(100_001, 2_000_000)}")
        wait_for(lambda: files() - before, PROMISED_RECOVERY, every=0.005)
        cut()
        require(not inserted.done(), "the cut came too late")
        inserted.result()

    def inside_a_load(cut):
        with session.cursor().copy("COPY t FROM STDIN") as load:
            for start in range(100_001, 2_000_000, 100_000):
                if start == 1_500_001:
                    cut()
                load.write("".join(f"{n}\t{n:032x}\n" for n in range(start, start + 100_000)))

    def during_the_votes(cut):
        session.execute(f"INSERT INTO t {rows.format(100_001, 2_000_000)}")
        cut()

    for others, point in itertools.product([HOSTS[:-1], HOSTS[1:2]], [between_statements, inside_a_statement, inside_a_load, during_the_votes]):
        what = f"{point.__name__}, cut from {others}"
        session.execute("TRUNCATE t")
        session.execute(f"BEGIN; INSERT INTO t {rows.format(1, 100_000)}; SAVEPOINT s; DELETE FROM t; ROLLBACK TO s")
        with ExitStack() as healing:
            point(lambda: healing.enter_context(rig.cut([pair for other in others for pair in ((victim, other), (other, victim))])))
            session.execute("COMMIT")
        require(wait_for(lambda: roles(rig) == home, HEALTH_TIMEOUT, every=0.3), f"the roles never went home: {what}")
        tally = session.execute("SELECT count(*), count(DISTINCT n) FROM t").fetchone()
        require(tally == (2_000_000, 2_000_000), f"the table has {tally}: {what}")


def one_disk_fills_under_small_writes(rig):
    """A write may be rolled back with its primary, but is never told that the disk is full while another copy has room."""
    session = connect(rig)
    committed = 0
    errors = Counter()
    session.execute("CREATE TABLE t (n int) DISTRIBUTED BY (n)")
    has_left = lambda: not any(host == HOSTS[-1] and role == "primary" for host, _, role in roles(rig))
    with rig.full_disk(HOSTS[-1]):
        moved = in_background(wait_for, has_left, PROMISED_RECOVERY)
        while not moved.done():
            try:
                session.execute("INSERT INTO t SELECT generate_series(1, 4000)")
                committed += 1
            except psycopg.Error as error:
                errors[error.sqlstate] += 1
    require(moved.result(), "the full host kept its primaries")
    require(set(errors) <= {"40001"}, f"small writes failed: {dict(errors)}")
    require(session.execute("SELECT count(*) FROM t").fetchone() == (4000 * committed,), "rows are missing")


def connections_timed_out():
    """Returns the sum of the hosts' kernels' counts."""
    total = 0
    for host in HOSTS:
        counters = subprocess.check_output(["ip", "netns", "exec", host, "cat", "/proc/net/netstat"], text=True)
        names, values = (line.split() for line in counters.splitlines() if line.startswith("TcpExt:"))
        total += int(values[names.index("TCPAbortOnTimeout")])
    return total


def host_dies_while_every_link_is_full(rig):
    """The close fills the links. Commits and reads of every segment are timed from the failure, and no mirror is to blame."""
    office, finished = Office(rig), {"commits": [], "reads": []}
    connect(rig).execute("CREATE TABLE t (n int) DISTRIBUTED BY (n)")

    def repeat(kind, statement):
        def work(done):
            session = connect(rig)
            while not done.wait(0.2):
                with suppress(psycopg.errors.SerializationFailure):
                    session.execute(statement)
                    finished[kind].append(time.monotonic())

        return work

    def count_in_logs(pattern):
        return sum(len(re.findall(pattern, log.read_text())) for host in HOSTS for log in rig.disk(host).glob("logs/coordinator*"))

    def setbacks():
        return Counter({"statements were run again": count_in_logs(RERUN), "roles changed": count_in_logs("proposing Reconfigure")})

    probes = repeat("commits", "INSERT INTO t SELECT generate_series(1, 100)"), repeat("reads", "SELECT count(*) FROM t")
    with meanwhile(office.keep_analysing, *office.bookkeeping([]), *office.loading(), *probes):
        time.sleep(3)
        with rig.throttled(HOSTS, "12mbit"):
            rig.kill_hosts(HOSTS[-1])
            failed = time.monotonic()
            time.sleep(FAILOVER_SECONDS)
            of_the_failover = setbacks()
            time.sleep(CONGESTED_SECONDS - FAILOVER_SECONDS)
            needless, ended = setbacks() - of_the_failover, time.monotonic()
    problems = [f"{count} {what} after the failover" for what, count in needless.items()]
    for kind, moments in finished.items():
        moments = [moment for moment in moments if failed < moment < ended]
        gap = max(later - earlier for earlier, later in itertools.pairwise([failed, *moments, ended]))
        print(f"{len(moments)} {kind} on full links, which stopped for at most {gap:.1f} s", flush=True)
        if gap > PROMISED_RECOVERY / 2:
            problems.append(f"{kind} stopped for {gap:.1f} s")
    problems += [f"{answer['name']} failed: {answer['error']}" for answer in office.answers.values() if "error" in answer]
    require(not problems + office.problems, "; ".join(problems + office.problems))


def a_former_leader_gives_back_its_connections(rig):
    """So does a former primary. The allowance is the soak's."""
    query = "SELECT count(*) FROM t a JOIN t b ON a.n = b.n + 1"
    connect(rig).execute("CREATE TABLE t AS SELECT n FROM generate_series(1, 100000) n DISTRIBUTED BY (n)")

    def descriptors():
        quiet = [it for it in rig.await_health()["processes"] if it["role"] in ("standby", "mirror")]
        return {it["pid"]: len(os.listdir(f"/proc/{it['pid']}/fd")) for it in quiet}

    def query_without(host):
        """Returns the descriptors of the host's processes while they are paused, since they give some back within seconds."""
        others = [other for other in hosts_with(rig, "standby") if other != host]
        with paused(*rig.pids(host)):
            time.sleep(6)
            require(wait_for(lambda: not in_background(lambda: connect(rig, others[0]).execute(query)).exception(), PROMISED_RECOVERY), "no service")
            return {pid: len(os.listdir(f"/proc/{pid}/fd")) for pid in rig.pids(host)}

    def grown(counts):
        return {pid: (before[pid], count) for pid, count in counts.items() if count > 1.25 * before.get(pid, count) + 16}

    before, [first] = descriptors(), hosts_with(rig, "coordinator")
    query_without(first)
    held = query_without(hosts_with(rig, "coordinator")[0])
    peaks = {pid: max(count, held.get(pid, 0)) for pid, count in descriptors().items()}
    require(grown(peaks), "no process gained connections, so nothing was tested")
    kept = lambda: grown(descriptors())
    require(wait_for(lambda: not kept(), PROMISED_RECOVERY, every=1), f"descriptors were kept, as (before, after): {kept()}")


def a_former_leader_gives_back_its_memory(rig):
    """Only its heap and stacks are counted, since the code that it has run is shared with the other processes."""
    [leader] = [it["pid"] for it in rig.await_health()["processes"] if it["role"] == "coordinator"]
    connect(rig).execute("CREATE TABLE t AS SELECT n, md5(n::text) AS hash FROM generate_series(1, 20000) n DISTRIBUTED BY (n)")

    def mebibytes():
        return int(re.search(r"RssAnon:\s*(\d+)", Path(f"/proc/{leader}/status").read_text())[1]) / 1024

    def ask(first):
        with connect(rig) as session:
            for rows in range(first, 20000, 1000):
                session.execute(f"SELECT a.*, b.hash FROM t a JOIN t b ON a.n = b.n + 1 ORDER BY 2 LIMIT {rows}")

    before = mebibytes()
    for client in [in_background(ask, 50 * number) for number in range(20)]:
        client.result()
    require(mebibytes() > before + KEPT_MEBIBYTES, "the leader did not grow, so nothing was tested")
    with paused(leader):
        time.sleep(6)
    require(wait_for(lambda: mebibytes() <= before + KEPT_MEBIBYTES, 30, every=1), f"it went from {before:.0f} MiB to {mebibytes():.0f}")
    print(f"a former leader went from {before:.0f} MiB to {mebibytes():.0f}", flush=True)


SCENARIOS = {
    scenario.__name__: scenario
    for scenario in [
        leader_loses_power_and_wins_again,
        standby_is_cut_from_the_leader,
        standby_is_cut_from_the_other,
        reads_go_forward_while_the_leaders_log_lags,
        leader_is_cut_from_a_segment,
        clients_vanish,
        roles_go_home_under_writers,
        roles_go_home_after_a_short_partition,
        open_writes_outlast_cuts,
        one_disk_fills_under_small_writes,
        host_dies_while_every_link_is_full,
        a_former_leader_gives_back_its_connections,
        a_former_leader_gives_back_its_memory,
    ]
}


def run(args, folder, _seed, name):
    rig, problems = Rig(args.ledgerline, folder), []
    try:
        SCENARIOS[name](rig)
    except (Stuck, psycopg.Error) as problem:
        problems.append(f"{name}: {problem}")
    verdict = {"problems": problems + rig.stop(), "tally": {"scenarios": 1}, "outages": [], "peaks": rig.peaks}
    (rig.folder / "verdict.json").write_text(json.dumps(verdict))
