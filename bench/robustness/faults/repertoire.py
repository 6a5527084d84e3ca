"""The faults. Each begins on a healthy cluster, says what may be expected of it meanwhile, and undoes itself.

Most last until the clients have service again, so that the outage is the cluster's own time and not the fault's.
"""

import itertools
import shutil
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, contextmanager, suppress
from pathlib import Path
from random import Random

import psycopg
from promises.books import LARGE_BATCH
from promises.check import PROMISED_RECOVERY, is_acknowledged, is_served, patient_clients
from promises.clients import now

from .aftermath import read_aftermath
from .file_server import FileServer
from .rig import HOSTS, PORT, RESULT_PORT, Stuck, address, kill, paused, thread_states, traced, wait_for

# Who is held, on entering which system call, on which of its files.
COMMIT_STEPS = {
    "a file is published": ("primary", "rename,renameat,renameat2", None),
    "the primary logs": ("primary", "write", "log"),
    "the primary flushes": ("primary", "fdatasync", "log"),
    "the mirror logs": ("mirror", "write", "log"),
    "the mirror flushes": ("mirror", "fdatasync", "log"),
    "the leader appends": ("coordinator", "pwrite64", "raft.redb"),
    "the leader flushes": ("coordinator", "fdatasync", "raft.redb"),
    "a standby flushes": ("standby", "fdatasync", "raft.redb"),
}
ROLES = ["primary", "mirror", "coordinator", "standby"]
WHOSE = ["leader", "standby", "plain"]
# Well past a failover, so that both sides act on the cut and connections back off.
CUT_SECONDS = 20
# Longer than a host is remembered as degraded, and than a copy's first penalty.
DEGRADED_SECONDS = 15
BUSY_DISK_WAIT = "30ms"
WORKLOADS = ["with writers", "readers alone"]
# A host that does no work has been found out by then.
IDLE_HOST_SECONDS = 30
# It would run for hours, and needs a new value now and then. So many of them could take every thread of a segment.
SERIAL_INSERT = b"INSERT INTO numbered (n) SELECT n FROM seeds, generate_series(1, 100000) g WHERE md5((n + g)::text) < '001'"
SERIAL_INSERTS = 2
FROZEN_UNNOTICED_SECONDS = 5
# More than a segment has threads for its queries.
STUCK_LOADS = 6
LOAD_ROWS = 1000
# A statement is run again for a minute after a failure.
BETWEEN_FAILURES_SECONDS = 63
CURSOR_ROWS = 500_000
# Its files are then larger than any of the ballast's.
DOOMED_ROWS = 1_000_000
JOINED_ROWS = 600_000
JOINED = f"CREATE TABLE IF NOT EXISTS joined AS SELECT n, n * 31 % {JOINED_ROWS} AS k FROM generate_series(0::bigint, {JOINED_ROWS - 1}) n DISTRIBUTED BY (n)"
# Each key meets one row of `x` and one of `y`, so the sum is twice that of all the numbers.
LONG_JOIN = f"""SELECT count(*), sum(x.n + y.n) FROM joined f JOIN joined x ON x.k = f.n * 7919 % {JOINED_ROWS} JOIN joined y ON y.k = x.n * 104729 % {JOINED_ROWS}
    WHERE length(md5(repeat((f.n + x.n + y.n)::text, 2000))) = 32"""
OPEN_TRANSACTIONS = 10
LONG_WRITE = "CREATE TABLE built AS SELECT n FROM joined WHERE length(md5(repeat(n::text, 4000))) = 32"
# A tenth of this is room for some loads, and for no stand-in.
FULL_DISK_BYTES = 1200 << 20
DISKS = ["same", "empty", "old", "damaged"]
# When one of these hits the leader, the sessions of the other coordinators must carry on. One that only half fails may hold them up for longer.
OUTRIGHT = ["kill_process", "pause_process", "kill_host", "pause_host", "cut_host", "freeze_in_serial_insert", "lose_host_on_full_disks"]
# A soak is dealt these only when `--only` asks, so that its seeds go on dealing the faults on record in docs/promises.md.
BEYOND_THE_SOAK = ["block_result_port", "lose_coordinator", "hang_load_folder", "hang_logs", "fail_again_after_a_minute"]
BEYOND_THE_SOAK += ["block_results_of_one_host", "fail_new_connections", "die_in_a_move", "damage_the_last_copy"]
BEYOND_THE_SOAK += ["fail_in_long_join", "stay_down", "lose_host_on_full_disks", "depose_amid_work"]


def deck(has_relays=False, has_racks=False, may_archive=False):
    """Every variant of every fault, as a method of `Fault` and its arguments."""
    variants = {
        "kill_process": [ROLES],
        "pause_process": [ROLES],
        "kill_host": [WHOSE, DISKS],
        "pause_host": [WHOSE],
        "cut_host": [WHOSE, ["both ways", "outgoing", "incoming"]],
        "cut_link": [["leader-standby", "leader-plain", "standby-plain"], ["both ways", "one way"]],
        "slow_network": [WHOSE, ["outgoing", "incoming"]],
        "bad_disk": [WHOSE, ["full", "slow", "failing"]],
        "degraded_host": [WHOSE, ["outgoing", "incoming", "disk"]],
        "useless_disk": [WHOSE, ["hung", "hung reads", "read-only", "no inodes"], WORKLOADS],
        "drop_large_packets": [["leader-standby", "leader-plain", "standby-plain", "standby-standby", "plain-all", "leader-all"], WORKLOADS],
        "keep_crashing": [WHOSE, WORKLOADS],
        "every_disk_slow": [],
        "every_disk_busy": [],
        "slow_mirror": [["1s", "2500ms", "20s"]],
        "damage_files": [["primary", "mirror"]],
        "crash_in_commit": [COMMIT_STEPS, ROLES[:3]],
        "half_sent_select": [],
        "half_sent_insert": [],
        "lose_disk_after_commit": [WHOSE],
        "lose_primary_ahead_of_mirror": [],
        "change_roles_on_a_slow_log": [],
        "both_copies_down": [],
        "only_a_stale_copy_left": [],
        "second_failure_in_backfill": [["source", "tail", "source's host", "coordinator"]],
        "kill_everything": [DISKS],
        "flurry": [],
        "freeze_in_serial_insert": [["coordinator", "standby"], ["alone", "with its supervisor"], WORKLOADS],
        "block_result_port": [WHOSE[:2], WORKLOADS],
        "block_results_of_one_host": [WHOSE[:2], WORKLOADS],
        "fail_new_connections": [WHOSE, ["dials", "accepts", "refuses", "no ports"], WORKLOADS],
        "die_in_a_move": [WHOSE[:2]],
        "damage_the_last_copy": [],
        "lose_coordinator": [WHOSE[:2], ["cut off", "unplugged"], WORKLOADS],
        "hang_load_folder": [["every call", "reads"], WORKLOADS],
        "hang_logs": [WORKLOADS],
        "fail_again_after_a_minute": [WORKLOADS],
        "fail_in_long_join": [["rounds", "stage"], WHOSE, ["killed", "paused", "cut off"]],
        "stay_down": [WHOSE],
        "lose_host_on_full_disks": [WHOSE],
        "depose_amid_work": [["killed", "paused", "cut off"]],
    }
    if has_relays:
        variants["relay_fails"] = [["select", "insert", "copy"], ["killed", "paused", "cut off", "cut from one"]]
    if may_archive:
        variants["damage_every_copy"] = [["a bad block", "a lost file", "a bad block in a rebuild"]]
        variants["destroy_both_copies"] = [["empty", "one is half built"]]
        variants["outage_with_unarchived_commit"] = []
    if has_racks:
        variants["lose_rack"] = [WHOSE, ["killed", "paused", "cut off", "switch fails"]]
    # One that has no variants is dealt twice.
    return [[name, *choice] for name, options in variants.items() for choice in (itertools.product(*options) if options else [(), ()])]


def needs_load_folder(plan):
    return any(name == "hang_load_folder" for name, *_ in plan)


def needs_archive(plan: list[list[str]]) -> bool:
    return any(name in ("damage_every_copy", "destroy_both_copies", "outage_with_unarchived_commit") for name, *_ in plan)


def scribble_on(path, random):
    with suppress(OSError), open(path, "r+b") as file:
        file.seek(random.randrange(max(1, path.stat().st_size - 16)))
        file.write(random.randbytes(16))


def size_of(path):
    """A compaction may have just removed the file."""
    with suppress(OSError):
        return path.stat().st_size
    return 0


class Fault:
    """`line` is its entry in the list of faults that `promises check` reads."""

    # How often one that misses its moment is dealt, before the run fails for it.
    MAX_TRIES = 12

    def __init__(self, rig, recording, random, status, may_be_brief=True):
        self.rig, self.recording, self.random, self.processes = rig, recording, random, status["processes"]
        self.segment, self.may_be_brief = random.choice(rig.segments), may_be_brief
        self.line = {"at": now(), "on": [], "spares_readers": True, "drops": []}
        self.line["locks_pass_on"] = (status.get("version") or 0) >= 6
        self.is_outright, self.term = False, status.get("term")

    def inflict(self, name, *arguments):
        self.line["what"] = f"{name.replace('_', ' ')}: {', '.join(arguments)}".rstrip(": ")
        self.is_outright = name in OUTRIGHT
        try:
            getattr(self, name)(*arguments)
            self.rig.start(*self.rig.names)
        finally:
            self.line["until"] = now()

    # Choosing victims, and what follows from the choice.

    def having(self, role, processes=None):
        fitting = [it for it in processes or self.processes if it["role"] == role and it["segment"] in (None, self.segment)]
        return self.random.choice(fitting)

    def host(self, whose):
        if whose in self.rig.names:
            return whose
        return HOSTS[-1] if whose == "plain" else self.having("coordinator" if whose == "leader" else "standby")["host"]

    def hit(self, process):
        self.line["on"].append(f"{process['host']}/{Path(process['dir']).name}")
        if process["role"] == "coordinator":
            self.line["hits_leader"] = True
            self.line["spares_readers"] &= self.is_outright
        if process["role"] in ("coordinator", "standby"):
            self.line["drops"].append(f"{address(process['host'])}:{PORT}")
        return process

    def hit_host(self, host):
        for process in self.processes:
            if process["host"] == host and process["role"] in ("coordinator", "standby"):
                self.hit(process)
        self.line["on"].append(host)
        return host

    def is_multiple(self):
        self.line |= {"spares_readers": False, "limit": None}

    # Waiting for the clients.

    def await_line(self, condition, seconds=PROMISED_RECOVERY + 1, since=None):
        since = since or now()
        fits = lambda line: line.get("commit_sent", line["began"]) > since and condition(line)
        return wait_for(lambda: any(map(fits, self.recording.lines[-200:])), seconds, every=0.01)

    def await_service(self):
        since = now()
        if self.await_line(is_acknowledged, since=since):
            self.await_line(lambda line: "rows" in line, since=since)

    def await_recovery(self):
        """Once the fault is undone. Returns the healthy cluster's status."""
        self.rig.await_health()
        self.await_service()
        self.await_everyone(since=self.line["until"])
        self.line |= read_aftermath(self.rig.dsn, self.line["at"])
        status = self.rig.await_health()
        self.line["has_election"] = status["term"] != self.term
        self.line["healthy"] = now()
        return status

    def endure(self, at_least=0):
        """One in five ends early, perhaps before it has been noticed, or in the middle of the failover."""
        if self.may_be_brief and self.random.random() < 0.2:
            time.sleep(self.random.uniform(0, 5))
        else:
            since = now()
            self.await_service()
            # A client of a coordinator that hangs can only wait out its own timeout. `do_no_work` lasts for that too.
            self.await_everyone(since, unless_via=self.line["drops"])
            # A deposed leader gets time to be asked something that it could answer from the past.
            time.sleep(self.random.uniform(0, 2) + 3 * (not self.line["spares_readers"] or "hits_leader" in self.line))
            time.sleep(max(0, self.line["at"] + at_least - now()))

    def await_refusal(self):
        since = now()
        self.await_line(lambda line: line["op"] == "read" and line.get("error", {}).get("code") == "57P03", 30)
        self.line["refuses"] = {"segment": self.segment, "from": since, "to": now()}

    # Single failures.

    def kill_process(self, role):
        kill(self.hit(self.having(role))["pid"])
        self.endure()

    def pause_process(self, role):
        with paused(self.hit(self.having(role))["pid"]):
            self.endure()

    def kill_host(self, whose, disk):
        host = self.hit_host(self.host(whose))
        self.rig.kill_hosts(host)
        self.endure()
        self.change_disk(host, disk)

    def change_disk(self, host, disk):
        if disk == "empty":
            self.rig.wipe(host)
        elif disk == "old":
            self.rig.restore(host)
        elif disk == "damaged":
            for path in [*self.rig.disk(host).glob("segment-*/**/*"), *self.rig.disk(host).glob("coordinator-*/*")]:
                if path.is_file() and self.random.random() < 0.5:
                    scribble_on(path, self.random)

    def pause_host(self, whose):
        with paused(*self.rig.pids(self.hit_host(self.host(whose)))):
            self.endure()

    def cut_host(self, whose, direction):
        host = self.hit_host(self.host(whose))
        outgoing = [(host, other) for other in self.rig.names if other != host and direction != "incoming"]
        incoming = [(other, host) for other in self.rig.names if other != host and direction != "outgoing"]
        with self.rig.cut(outgoing + incoming):
            self.endure(at_least=CUT_SECONDS)

    def lose_rack(self, whose, how):
        host = self.host(whose)
        self.lose_hosts(next(rack for rack in self.rig.racks if host in rack), how)

    def lose_hosts(self, hosts, how):
        """Unless they are killed or paused, they still reach each other. If they are only cut off, so do the clients."""
        self.is_outright = True
        for host in hosts:
            self.hit_host(host)
        with ExitStack() as failure:
            if how == "killed":
                self.rig.kill_hosts(*hosts)
                failure.callback(self.rig.start, *hosts)
            elif how == "paused":
                failure.enter_context(paused(*self.rig.pids(*hosts)))
            elif how == "cut off":
                others = [other for other in self.rig.names if other not in hosts]
                failure.enter_context(self.rig.cut([*itertools.product(hosts, others), *itertools.product(others, hosts)]))
            else:
                failure.enter_context(self.rig.without_uplink(hosts))
            self.endure(at_least=0 if how in ("killed", "paused") else CUT_SECONDS)

    def cut_link(self, between, direction):
        hosts = [self.host(whose) for whose in between.split("-")]
        if "leader" in between:
            hosts = [self.hit_host(host) for host in hosts]
        pairs = self.random.sample([hosts, hosts[::-1]], 2 if direction == "both ways" else 1)
        with self.rig.cut(pairs):
            self.endure(at_least=CUT_SECONDS)

    def slow_network(self, whose, direction):
        with self.rig.throttled([self.hit_host(self.host(whose))], "2mbit", direction):
            time.sleep(6)
            self.endure()

    def bad_disk(self, whose, trouble):
        host = self.hit_host(self.host(whose))
        self.line["fills_a_disk"] = trouble == "full"
        self.line["fails_a_disk"] = trouble == "failing"
        injection = "error=EIO" if trouble == "failing" else "delay_enter=20s"
        with self.rig.full_disk(host) if trouble == "full" else traced(self.rig.pids(host), "fdatasync,fsync", injection):
            time.sleep(2)
            self.endure()

    def lose_host_on_full_disks(self, whose):
        """Every disk is 90% full, and stays so until the cluster is whole again. No statement may get 53100."""
        host = self.hit_host(self.host(whose))
        with self.rig.crowded_disks(0.9, FULL_DISK_BYTES):
            time.sleep(2)
            self.line["at"] = now()
            self.rig.kill_hosts(host)
            self.endure(at_least=10)
            self.rig.start(host)
            self.rig.await_health()

    def degraded_host(self, whose, trouble):
        """It must lose its roles and the leadership, and get none back while it is degraded."""
        host = self.hit_host(self.host(whose))

        def is_relieved():
            status = self.rig.status()
            has_role = lambda it: it["role"] in ("coordinator", "primary") or (it["role"], it["state"]) == ("mirror", "up")
            return status["takes_writes"] and not any(has_role(it) for it in status["processes"] if it["host"] == host) and status

        with self.slow_disks(host) if trouble == "disk" else self.rig.throttled([host], "2mbit", trouble):
            if not wait_for(is_relieved, PROMISED_RECOVERY, every=0.3):
                raise Stuck(f"{host} is degraded, and keeps a role")
            self.await_service()
            term = self.rig.status()["term"]
            time.sleep(DEGRADED_SECONDS)
            if not (status := wait_for(is_relieved, 5, every=0.3)) or status["term"] != term:
                raise Stuck(f"{host} is still degraded, yet it has a role again or there was another election")

    def require_unhealthy(self, is_mended):
        for _ in range(10):
            if self.rig.status()["healthy"] and not is_mended():
                raise Stuck("the cluster is called healthy, though a host does no work")
            time.sleep(0.5)

    @contextmanager
    def under(self, workload):
        has_writers = workload == "with writers"
        self.line["is_without_writers"] = not has_writers
        if not has_writers:
            self.recording.writers_rest.set()
            wait_for(lambda: all(line["op"] not in ("write", "acquire", "settle") for line in list(self.recording.in_flight.values())), 30)
            self.line["at"] = now()
        try:
            yield
        finally:
            self.recording.writers_rest.clear()

    def await_everyone(self, since=None, unless_via=()):
        """It gives up only after the promised time, so that a client which is stuck shows in the record."""
        since = since or now()
        waiting = patient_clients(self.recording.lines, with_writers=not self.recording.writers_rest.is_set())

        def is_everyone_served():
            waiting.difference_update(line["client"] for line in self.recording.lines[-5000:] if line["ended"] > since and is_served(line))
            return all(self.recording.in_flight.get(client, {}).get("via") in unless_via for client in waiting)

        wait_for(is_everyone_served, PROMISED_RECOVERY + 1, every=0.2)

    def do_no_work(self, workload, fault, is_mended=lambda: False):
        """A host answers heartbeats and does no work. That lasts until every client has been served since it was found out."""
        with self.under(workload), fault:
            time.sleep(IDLE_HOST_SECONDS)
            self.await_everyone()
            self.require_unhealthy(is_mended)

    def useless_disk(self, whose, trouble, workload):
        host = self.hit_host(self.host(whose))
        self.line["fills_a_disk"] = trouble == "no inodes"
        self.line["fails_a_disk"] = trouble == "read-only"
        # Only files are read at an offset, and sockets and timers must go on.
        calls = "pread64" if trouble == "hung reads" else "pread64,pwrite64,fsync,fdatasync"
        others = {"read-only": self.rig.read_only_disk, "no inodes": self.rig.without_inodes}
        self.do_no_work(workload, others[trouble](host) if trouble in others else traced(self.rig.pids(host), calls, "delay_enter=300s"))

    def drop_large_packets(self, between, workload):
        first, second = between.split("-")
        host = self.host(first)
        standbys = [it["host"] for it in self.processes if it["role"] == "standby"]
        others = [it for it in {"all": HOSTS, "standby": standbys, "plain": HOSTS[-1:]}[second] if it != host]
        others = others if second == "all" else [self.random.choice(others)]
        for end in [host] if second == "all" else [host, *others]:
            self.hit_host(end)
        self.do_no_work(workload, self.rig.dropping_large_packets(host, others))

    def keep_crashing(self, whose, workload):
        self.do_no_work(workload, self.rig.crashing(self.hit_host(self.host(whose)), self.random.uniform(2, 6)))

    def freeze_in_serial_insert(self, role, company, workload):
        """The segments are asking that coordinator for a sequence's values. Its host's process, unless frozen too, kills it in the end."""
        coordinator = self.hit(self.having(role))
        supervisors = [self.rig.supervisors[coordinator["host"]].pid] if company != "alone" else []
        is_killed = lambda: "T" not in thread_states(coordinator["pid"])
        self.do_no_work(workload, self.frozen_while_numbering(coordinator["host"], [coordinator["pid"], *supervisors]), is_killed)

    @contextmanager
    def frozen_while_numbering(self, host, pids):
        with ExitStack() as sessions:
            connect = lambda: sessions.enter_context(closing(psycopg.connect(self.rig.dsn, host=address(host), port=PORT, autocommit=True)))
            watcher, *inserters = [connect() for _ in range(1 + SERIAL_INSERTS)]
            watcher.execute("CREATE TABLE IF NOT EXISTS seeds AS SELECT n FROM generate_series(1, 100000) n DISTRIBUTED BY (n)")
            watcher.execute("CREATE TABLE IF NOT EXISTS numbered (n int, id bigserial) DISTRIBUTED BY (n)")
            drawn = lambda: watcher.execute("SELECT last_value FROM numbered_id_seq").fetchone()
            before = drawn()
            for inserter in inserters:
                inserter.pgconn.send_query(SERIAL_INSERT)
            if not wait_for(lambda: drawn() != before, 20):
                raise Stuck("no INSERT drew from its sequence, so nothing was tested")
            time.sleep(self.random.uniform(0.5, 2))
            for inserter in inserters:
                inserter.pgconn.consume_input()
            self.line |= {"at": now(), "missed": not all(inserter.pgconn.is_busy() for inserter in inserters)}
            with paused(*pids):
                time.sleep(FROZEN_UNNOTICED_SECONDS)
                if self.rig.status()["healthy"]:
                    raise Stuck("the cluster is called healthy, though a coordinator is frozen")
                yield

    def block_result_port(self, whose, workload):
        self.do_no_work(workload, self.rig.blocking_port(self.hit_host(self.host(whose)), RESULT_PORT))

    def block_results_of_one_host(self, whose, workload):
        self.do_no_work(workload, self.rig.blocking_port(self.hit_host(self.host(whose)), RESULT_PORT, self.hit_host(self.host("plain"))))

    def fail_new_connections(self, whose, how, workload):
        """Busy clients keep their connections between the hosts open, so it may be found only by the dials of an idle cluster."""
        host = self.hit_host(self.host(whose))
        fault = self.rig.without_free_ports(host) if how == "no ports" else self.rig.failing_new_connections(host, how)

        def is_relieved():
            """Having no role is not enough to show that it was found out, since writers may have kept its roles away after the last fault."""
            status = self.rig.status()
            return not status["healthy"] and all(it["host"] != host for it in status["processes"] if it["role"] in ("coordinator", "primary"))

        with self.under(workload), fault:
            if not wait_for(is_relieved, PROMISED_RECOVERY, every=0.5):
                raise Stuck(f"{host} has no new connections, and keeps a role")
            self.await_everyone()
            self.require_unhealthy(lambda: False)

    def die_in_a_move(self, whose):
        """A standby's old process has stopped, and its new one has yet to start, when the host of another coordinator dies."""
        old, staying = self.random.sample([it for it in self.processes if it["role"] == "standby"], 2)
        victim = self.hit_host(self.host("leader") if whose == "leader" else staying["host"])
        home = self.hit(old)["host"]
        # No majority is left until the new process has joined.
        self.line |= {"spares_readers": False, "hits_leader": True}
        with paused(self.rig.supervisors[HOSTS[-1]].pid):
            self.move_coordinator(home, HOSTS[-1], via=victim)
            if not wait_for(lambda: old["pid"] not in self.rig.pids(home), 30):
                raise Stuck("a coordinator that has moved keeps running")
            self.rig.kill_hosts(victim)
        self.await_service()
        self.rig.start(victim)
        # The other faults expect the coordinators where they were, and one that leads cannot move.
        while (leader := self.having("coordinator", self.rig.await_health()["processes"]))["host"] == HOSTS[-1]:
            with paused(leader["pid"]):
                self.await_service()
        self.move_coordinator(HOSTS[-1], home, via=victim)

    def move_coordinator(self, source, target, via):
        with psycopg.connect(self.rig.dsn, host=address(via), port=PORT, autocommit=True) as session:
            session.execute(f"SELECT gp_move_coordinator('{source}', '{target}')")

    def damage_the_last_copy(self):
        """A mirror is rebuilt from a primary that has a bad block in a table of no client's. Then that primary is lost."""
        self.is_multiple()
        copies = [self.hit(it) for it in self.processes if it["segment"] == self.segment]
        with psycopg.connect(self.rig.dsn, autocommit=True) as session:
            session.execute(f"CREATE TABLE doomed AS SELECT n, md5(n::text) || md5((-n)::text) AS hash FROM generate_series(1, {DOOMED_ROWS}) n DISTRIBUTED BY (n)")
        primary = self.having("primary")
        file = max(Path(primary["dir"]).glob("files/*"), key=size_of)
        with self.rig.held_down(*(it for it in copies if it is not primary)):
            scribble_on(file, self.random)
            for copy in copies:
                if copy is not primary:
                    shutil.rmtree(copy["dir"])

        def is_rebuilt():
            status = self.rig.status()
            salvaged = {it["host"] for it in status.get("damaged_tables", []) if it["table"] == "public.doomed"} - {primary["host"]}
            return any(it["host"] in salvaged and it["segment"] == self.segment and "backfill" not in it for it in status["processes"])

        if not wait_for(is_rebuilt, 2 * PROMISED_RECOVERY, every=0.5):
            raise Stuck("no copy has been rebuilt beside one with a bad block")
        with self.rig.held_down(primary):
            if not self.await_line(lambda line: "rows" in line) or not wait_for(lambda: self.rig.status()["takes_writes"], PROMISED_RECOVERY, every=0.5):
                raise Stuck("one bad block has left a segment without failover")
        with psycopg.connect(self.rig.dsn, autocommit=True) as session:
            session.execute("DROP TABLE doomed")

    def back_up(self) -> None:
        words = [self.rig.program, "backup", "--dir", self.rig.disk(HOSTS[-1]), f"--timeout={PROMISED_RECOVERY}"]
        if (done := subprocess.run(words, capture_output=True, text=True)).returncode:
            raise Stuck(f"backup failed: {done.stderr[-300:]}")

    def damage_every_copy(self, how: str) -> None:
        """Only the archive has a file sound. It must be read meanwhile, and end up sound on both copies."""
        self.is_multiple()
        check = "SELECT count(*) FROM spared WHERE hash = md5(n::text) || md5((-n)::text)"
        # An earlier fault's table may still be there as history, which the archive does not mend.
        older = {file.name for it in self.processes if it["segment"] == self.segment for file in Path(it["dir"]).glob("files/*")}
        with psycopg.connect(self.rig.dsn, autocommit=True) as session:
            session.execute(f"CREATE TABLE spared AS SELECT n, md5(n::text) || md5((-n)::text) AS hash FROM generate_series(1, {DOOMED_ROWS}) n DISTRIBUTED BY (n)")
        self.back_up()
        copies = [self.hit(it) for it in self.processes if it["segment"] == self.segment]
        name = max((file for file in Path(copies[0]["dir"]).glob("files/*") if file.name not in older), key=size_of).name
        files = [Path(it["dir"], "files", name) for it in copies]
        sound = files[0].read_bytes()
        with self.rig.held_down(*{"a bad block": [], "a lost file": copies}.get(how, [it for it in copies if it["role"] == "mirror"])):
            place = self.random.random()
            for copy, file in zip(copies, files):
                if how == "a lost file":
                    file.unlink(missing_ok=True)
                elif how.endswith("rebuild") and copy["role"] == "mirror":
                    shutil.rmtree(copy["dir"])
                else:
                    scribble_on(file, Random(place))
        with psycopg.connect(self.rig.dsn, autocommit=True) as session:

            def is_read() -> bool:
                with suppress(psycopg.errors.CannotConnectNow):
                    return session.execute(check).fetchone() == (DOOMED_ROWS,)
                return False

            is_mended = lambda: all(size_of(file) and file.read_bytes() == sound for file in files[:2])
            if not wait_for(is_read, PROMISED_RECOVERY, every=0.5) or not wait_for(is_mended, 2 * PROMISED_RECOVERY, every=0.5):
                raise Stuck("a file that the archive has was not taken from there")
            session.execute("DROP TABLE spared")

    def destroy_both_copies(self, how: str) -> None:
        """The archive has the segment's last commit, so it must come back with no operator and no loss."""
        self.is_multiple()
        copies = [self.hit(it) for it in self.processes if it["segment"] == self.segment]
        with self.under("readers alone"):
            self.back_up()
            with self.rig.held_down(*copies):
                # A compaction may have come after the backup.
                self.line["missed"] = not wait_for(lambda: self.rig.status().get("archive", {}).get("commits_behind") == 0, 15, every=0.5)
                if self.line["missed"]:
                    return
                for copy in copies:
                    shutil.rmtree(Path(copy["dir"], "files") if how != "empty" and copy is copies[0] else copy["dir"])
            self.rig.await_health()

    def outage_with_unarchived_commit(self) -> None:
        """Both copies are down with a commit that the archive lacks. Another segment's new file must get there meanwhile, and no gap result."""
        self.is_multiple()
        other = self.random.choice([segment for segment in self.rig.segments if segment != self.segment])
        archived = self.rig.disk("archive") / "files" / str(other)
        with psycopg.connect(self.rig.dsn, host=address(self.host("leader")), port=PORT, autocommit=True) as session:
            session.execute("DROP TABLE IF EXISTS memos; CREATE TABLE memos (id int, memo bytea) DISTRIBUTED BY (id)")
            self.back_up()
            session.execute("INSERT INTO memos SELECT generate_series(1, 1000)")
            [(key,)] = session.execute(f"SELECT min(id) FROM memos WHERE gp_segment_id = {other}")
            with self.rig.held_down(*(self.hit(it) for it in self.processes if it["segment"] == self.segment)):
                self.await_refusal()
                self.line["missed"] = not wait_for(lambda: self.rig.status()["archive"].get("error"), 30, every=0.5)
                memo = self.random.randbytes(1 << 18)
                session.execute(f"INSERT INTO memos VALUES ({key}, '\\x{memo.hex()}')")
                if not wait_for(lambda: any(memo[:64] in file.read_bytes() for file in archived.glob("*[0-9]")), PROMISED_RECOVERY, every=0.5):
                    raise Stuck(f"segment {self.segment} is down, and keeps a file of segment {other} out of the archive")
        self.rig.await_health()
        self.back_up()
        if self.rig.status()["archive"]["gaps"]:
            raise Stuck("the outage left a gap in the archive")

    def lose_coordinator(self, whose, how, workload):
        host = self.hit_host(self.host(whose))
        links = [pair for other in HOSTS if other != host for pair in ((host, other), (other, host))]
        self.do_no_work(workload, self.rig.cut(links) if how == "cut off" else self.rig.unplugged(host))

    def hang_load_folder(self, what, workload):
        """Its server dies under some loads, which are cancelled. No other client may notice, and loads must work once it is back."""
        file = self.rig.disk("shared") / "hung" / "rows.csv"
        file.parent.mkdir(exist_ok=True)
        rows = "".join(f"{n}\n" for n in range(LOAD_ROWS)).encode()
        with FileServer(file, rows) as server, psycopg.connect(self.rig.dsn, autocommit=True) as session:
            session.execute("CREATE TABLE IF NOT EXISTS staged (n int) DISTRIBUTED BY (n)")

            def load(seconds):
                session.execute(f"SET statement_timeout = '{seconds}s'")
                with suppress(psycopg.errors.QueryCanceled):
                    return session.execute("COPY staged FROM 'hung' (FORMAT csv)").rowcount

            @contextmanager
            def hung_under_loads():
                with server.hung(only_reads=what == "reads"):
                    if not wait_for(lambda: all(load(2) is None for _ in range(STUCK_LOADS)), 30):
                        raise Stuck("no load met the hang, so nothing was tested")
                    yield

            self.do_no_work(workload, hung_under_loads())
            if load(PROMISED_RECOVERY) != LOAD_ROWS:
                raise Stuck("the load folder is back, and loads do not work")

    def hang_logs(self, workload):
        """No line of any log can be written, and a failover gives every process some. That keeps no host from its work."""
        logs = [log for host in HOSTS for log in self.rig.disk(host).glob("logs/*.log")]
        victim = self.hit(self.having("primary"))
        pids = set(self.rig.pids(*HOSTS)) - {victim["pid"]}
        with self.under(workload), traced(pids, "write,writev", "delay_enter=300s", *logs) as entered:
            time.sleep(2)
            with paused(victim["pid"]):
                time.sleep(IDLE_HOST_SECONDS)
                self.await_everyone()
                self.line["missed"] = not entered.is_set()

    def fail_again_after_a_minute(self, workload):
        """One statement meets both failures, and sends no row in between. The second must get it a new period of retries."""
        with psycopg.connect(self.rig.dsn, autocommit=True) as session:
            session.execute(f"CREATE TABLE IF NOT EXISTS browsed AS SELECT n FROM generate_series(1, {CURSOR_ROWS}) n DISTRIBUTED BY (n)")
            session.execute(f"SET statement_timeout = '{PROMISED_RECOVERY}s'; SET ledgerline.disabled_rules = 'mirror_reads'")
            with self.under(workload):
                session.execute("BEGIN; DECLARE c CURSOR FOR SELECT n, md5(n::text), md5((-n)::text) FROM browsed; MOVE 10 IN c")
                time.sleep(2)
                kill(self.hit(self.having("primary"))["pid"])
                time.sleep(BETWEEN_FAILURES_SECONDS)
                primaries = [it for it in self.rig.await_health()["processes"] if it["role"] == "primary" and it["segment"] != self.segment]
                kill(self.hit(self.random.choice(primaries))["pid"])
                time.sleep(1)
                try:
                    outcome = session.execute("MOVE ALL IN c").statusmessage
                except psycopg.Error as error:
                    outcome = f"{error.sqlstate} {error}"
                if outcome != f"MOVE {CURSOR_ROWS - 10}":
                    raise Stuck(f"after two failures a minute apart, reading on gave {outcome}")
                self.await_everyone()
            session.execute("COMMIT")

    def fail_in_long_join(self, kept: str, whose: str, how: str) -> None:
        """A host fails once a join with partitioned build sides has kept some rounds, or a stage. Its session is on another host."""
        victim = self.host(whose)
        home = self.random.choice([it["host"] for it in self.processes if it["role"] == "standby" and it["host"] != victim])
        connect = lambda: psycopg.connect(self.rig.dsn, host=address(home), port=PORT, autocommit=True)
        with connect() as session, connect() as observer, ThreadPoolExecutor(1) as background:
            session.execute(JOINED)
            session.execute(f"SET statement_timeout = '{3 * PROMISED_RECOVERY}s'")
            for switch in ("checkpoints", "spill", "mirrors"):
                session.execute(f"SET ledgerline.force_{switch} = on")
            if kept == "stage":
                session.execute("SET ledgerline.disabled_rules = 'partitioned_join_rounds, broadcast_join'")
            # It is forced to begin a second attempt when it has kept two rounds, or a stage.
            has_kept_work = f"SELECT FROM gp_stat_queries WHERE pid = {session.info.backend_pid} AND attempt > 1 AND query_end IS NULL"
            answer = background.submit(lambda: session.execute(LONG_JOIN).fetchone())
            wait_for(lambda: answer.done() or observer.execute(has_kept_work).rowcount, PROMISED_RECOVERY)
            time.sleep(self.random.uniform(0, 1))
            self.line["missed"] = answer.done()
            self.lose_hosts([victim], how)
            outcome = answer.exception() or answer.result()
            if outcome != (JOINED_ROWS, JOINED_ROWS * (JOINED_ROWS - 1)):
                raise Stuck(f"a long join that lost a host gave {outcome!r}")

    def depose_amid_work(self, how: str) -> None:
        """The leader's host is lost beside open transactions and a long write on the standbys. All must commit, and keep their locks until then."""
        standbys = itertools.cycle(it["host"] for it in self.processes if it["role"] == "standby")
        with ExitStack() as stack:

            def connect() -> psycopg.Connection:
                options = f"-c statement_timeout={3 * PROMISED_RECOVERY}s"
                return stack.enter_context(closing(psycopg.connect(self.rig.dsn, host=address(next(standbys)), port=PORT, autocommit=True, options=options)))

            observer, builder, *writers = (connect() for _ in range(2 + OPEN_TRANSACTIONS))
            observer.execute(f"{JOINED}; DROP TABLE IF EXISTS built, tallies; CREATE TABLE tallies (id int PRIMARY KEY, n int)")
            observer.execute(f"INSERT INTO tallies SELECT generate_series(1, {OPEN_TRANSACTIONS}), 0; SET lock_timeout = 50")
            for row, writer in enumerate(writers, 1):
                writer.execute(f"BEGIN; UPDATE tallies SET n = n + 1 WHERE id = {row}; INSERT INTO tallies VALUES (-{row}, 1)")
            built = stack.enter_context(ThreadPoolExecutor(1)).submit(builder.execute, LONG_WRITE)
            is_running = f"SELECT FROM pg_stat_activity WHERE pid = {builder.info.backend_pid} AND query_state = 'running'"
            wait_for(lambda: built.done() or observer.execute(is_running).rowcount, PROMISED_RECOVERY)
            self.line |= {"at": now(), "missed": built.done()}
            self.lose_hosts([self.host("leader")], how)
            try:
                built.result()
                with suppress(psycopg.errors.LockNotAvailable):
                    observer.execute(f"UPDATE tallies SET n = 0 WHERE id = {self.random.randint(1, OPEN_TRANSACTIONS)}")
                    raise Stuck("a row lock did not outlast the leader")
                for writer in writers:
                    writer.execute("COMMIT")
            except psycopg.Error as error:
                raise Stuck(f"work on a standby did not outlast the leader: {error.sqlstate} {error}") from error
            found = observer.execute("SELECT (SELECT sum(n) FROM tallies), (SELECT count(*) FROM built)").fetchone()
            if found != (2 * OPEN_TRANSACTIONS, JOINED_ROWS):
                raise Stuck(f"the work that outlasted the leader left {found}")

    def every_disk_slow(self):
        """No host is worse than another, so there is nothing to gain by an election."""
        term = self.rig.status()["term"]
        with self.slow_disks(*HOSTS, flush="600ms"):
            time.sleep(DEGRADED_SECONDS)
        if self.rig.await_health()["term"] != term:
            raise Stuck("the leader changed, though every disk was as slow as its own")

    def every_disk_busy(self) -> None:
        """Every read, write and flush queues behind others. No role may move, since no other host would do better."""

        def roles() -> list[tuple[int, str]]:
            return [(it["pid"], it["role"]) for it in self.rig.await_health()["processes"]]

        before = roles()
        with traced(self.rig.pids(*HOSTS), "pread64,pwrite64,fsync,fdatasync", f"delay_enter={BUSY_DISK_WAIT}"):
            time.sleep(DEGRADED_SECONDS)
            during = [(it["pid"], it["role"]) for it in self.rig.status()["processes"]]
        if during != before or roles() != before:
            raise Stuck("roles changed, though the disks were only busy")

    def slow_disks(self, *hosts, flush="3s"):
        return traced(self.rig.pids(*hosts), "fdatasync,fsync", f"delay_enter={flush}")

    def slow_mirror(self, flush):
        with traced([self.hit(self.having("mirror"))["pid"]], "fdatasync,fsync", f"delay_enter={flush}"):
            time.sleep(8)
            self.endure()

    def damage_files(self, role):
        """While it runs, and in files that are being read. The restart finds what the scrub has yet to."""
        copy = self.hit(self.having(role))
        for path in Path(copy["dir"]).glob("files/*"):
            scribble_on(path, self.random)
        time.sleep(2)
        kill(copy["pid"])
        self.endure()

    def crash_in_commit(self, step, role):
        held_role, calls, file = COMMIT_STEPS[step]
        held = self.having(held_role)
        victim = self.hit(held if role == held_role else self.having(role))
        self.recording.wishes.put("insert_select")
        with traced([held["pid"]], calls, "delay_enter=500ms", file and Path(held["dir"], file)) as entered:
            self.line["missed"] = not entered.wait(10)
            kill(victim["pid"])
        self.endure()

    def kill_slow_sender(self, is_half_sent):
        leaders_host = self.host("leader")
        victim = self.hit(self.random.choice([it for it in self.processes if it["role"] == "primary" and it["host"] != leaders_host]))
        with self.rig.throttled([victim["host"]], "4mbit"):
            since = now()
            lines = lambda: [line for line in list(self.recording.in_flight.values()) if line.get("began", 0) > since]
            statement = wait_for(lambda: next(filter(is_half_sent, lines()), None), 20, every=0.005)
            time.sleep(self.random.uniform(0.05, 0.15))
            kill(victim["pid"])
            self.line["missed"] = not (statement and "ended" not in statement)
        self.endure()

    def half_sent_select(self):
        self.kill_slow_sender(lambda line: line.get("received"))

    def half_sent_insert(self):
        for _ in range(4):
            self.recording.wishes.put("insert_select")
        self.kill_slow_sender(lambda line: line.get("kind") == "insert_select" and line.get("at") == "INSERT INTO audit_entries")

    def relay_fails(self, statement, how):
        """In a redistribution every segment passes on others' rows. This one does so slowly, and fails with some in hand."""
        is_under_way = {
            "select": lambda line: line.get("is_shuffled") and line["received"],
            "insert": lambda line: line.get("kind") == "insert_select" and line.get("at") == "INSERT INTO audit_entries",
            "copy": lambda line: line.get("at") == "COPY audit_entries FROM S" and line["effects"]["entries"][0] == LARGE_BATCH,
        }[statement]
        leaders_host = self.host("leader")
        relay = self.random.choice([it for it in self.processes if it["role"] == "primary" and it["host"] != leaders_host])
        host = self.hit_host(relay["host"]) if how.startswith("cut") else self.hit(relay)["host"]
        others = [other for other in HOSTS if other != host]
        others = [self.random.choice([it for it in others if it != leaders_host])] if how == "cut from one" else others
        with ExitStack() as failure:
            with self.rig.throttled([host], "4mbit"):
                since = now()
                for kind in {"select": [], "insert": ["insert_select"] * 4, "copy": ["copy"] * 12}[statement]:
                    self.recording.wishes.put(kind)
                lines = lambda: [line for line in list(self.recording.in_flight.values()) if line.get("began", 0) > since]
                caught = wait_for(lambda: next(filter(is_under_way, lines()), None), 20, every=0.005)
                time.sleep(self.random.uniform(0, 0.1))
                if how == "killed":
                    kill(relay["pid"])
                elif how == "paused":
                    failure.enter_context(paused(relay["pid"]))
                else:
                    failure.enter_context(self.rig.cut([pair for other in others for pair in ((host, other), (other, host))]))
                self.line["missed"] = not (caught and "ended" not in caught and is_under_way(caught))
            self.endure()

    def lose_disk_after_commit(self, whose):
        host = self.hit_host(self.host(whose))
        self.await_line(is_acknowledged)
        self.rig.kill_hosts(host)
        self.rig.wipe(host)
        self.endure()

    # Several failures. Nothing may be lost or wrong, and service must return once they are undone.

    def change_roles_on_a_slow_log(self):
        """Commits that prepared under the old members are proposed while the change is being flushed."""
        self.is_multiple()
        coordinators = [it["pid"] for it in self.processes if it["role"] in ("coordinator", "standby")]
        with traced(coordinators, "fdatasync", "delay_enter=100ms"):
            self.kill_host("plain", "empty")
            self.rig.start(*HOSTS)
            self.rig.await_health()

    def stay_down(self, whose: str) -> None:
        """With no operator, every segment must get a whole second copy. Then a new one must serve alone, with every commit."""
        host = self.hit_host(self.host(whose))
        self.segment = self.random.choice([it["segment"] for it in self.processes if it["host"] == host and it["segment"] is not None])
        self.rig.kill_hosts(host)
        self.rig.wipe(host)
        self.await_service()

        def has_two_copies() -> bool:
            status = self.rig.status(avoiding=[host])
            if status["healthy"]:
                raise Stuck("the cluster is called healthy, though a host is down")
            whole = [it for it in status["processes"] if it["state"] == "up" and it["host"] != host]
            return all(len({it["host"] for it in whole if it["segment"] == segment}) >= 2 for segment in self.rig.segments)

        if not wait_for(has_two_copies, self.rig.patience, every=0.3):
            raise Stuck(f"some segment has no second copy while {host} stays down")
        self.is_multiple()
        self.line["single_until"] = now()
        older = self.hit(next(it for it in self.processes if it["segment"] == self.segment and it["host"] != host))
        with self.rig.held_down(older):
            shutil.rmtree(older["dir"])
            if not self.await_line(lambda line: "rows" in line):
                raise Stuck(f"the new copy of segment {self.segment} was called whole, and does not serve")

    def lose_primary_ahead_of_mirror(self):
        """A commit that is acknowledged while the mirror sleeps must be on some other second copy."""
        self.is_multiple()
        primary, mirror = self.hit(self.having("primary")), self.hit(self.having("mirror"))
        with paused(mirror["pid"]):
            self.await_line(lambda line: is_acknowledged(line) and line["kind"] == "autocommit")
            with self.rig.held_down(primary, mirror):
                shutil.rmtree(primary["dir"])

    def both_copies_down(self):
        self.is_multiple()
        copies = [self.having("primary"), self.having("mirror")]
        # A healthy segment has a third while a home waits for a switchover, and `status` calls that a mirror too.
        copies += [it for it in self.processes if it["segment"] == self.segment and it not in copies]
        with self.rig.held_down(*map(self.hit, copies)):
            self.await_refusal()

    def only_a_stale_copy_left(self):
        self.is_multiple()
        stale = self.hit(self.having("mirror"))
        with paused(stale["pid"]):
            self.await_service()
            others = [it for it in self.rig.status()["processes"] if it["segment"] == self.segment and it["pid"] not in (None, stale["pid"])]
            with self.rig.held_down(*map(self.hit, others)):
                kill(stale["pid"])
                time.sleep(5)
                self.await_refusal()

    def second_failure_in_backfill(self, second):
        """Until the second failure there is only one, so service must resume within the promised time of the first."""
        self.line["spares_readers"] = False
        first = self.hit_host(self.having("primary")["host"])
        with self.rig.throttled(HOSTS, "12mbit"):
            self.rig.kill_hosts(first)
            self.await_line(is_acknowledged)
            self.line |= {"limit": None, "single_until": now()}
            left = [it for it in self.rig.status()["processes"] if it["pid"]]
            copies = [it for it in left if it["segment"] == self.segment]
            self.line["missed"] = len(copies) < 2 or all(copy["state"] != "syncing" for copy in copies)
            if self.line["missed"]:
                return
            victim = self.hit(self.having({"tail": "mirror", "coordinator": "coordinator"}.get(second, "primary"), left))
            self.rig.kill_hosts(victim["host"]) if second == "source's host" else kill(victim["pid"])
            time.sleep(self.random.uniform(0, 5))

    def kill_everything(self, disk):
        self.is_multiple()
        self.rig.kill_hosts(*self.rig.names)
        self.change_disk(self.hit_host(self.random.choice(self.rig.names)), disk)

    def flurry(self):
        """Each blow lands on the recovery from the last."""
        self.is_multiple()
        for _ in range(8):
            self.rig.start(*self.rig.names)
            time.sleep(self.random.uniform(0.1, 1.5))
            pids = self.rig.pids(self.random.choice(self.rig.names))
            pids = pids if self.random.random() < 0.3 else self.random.sample(pids, min(1, len(pids)))
            with paused(*pids):
                time.sleep(self.random.uniform(0, 4)) if self.random.random() < 0.3 else kill(*pids)
        time.sleep(0.5)

    def lose_every_primary(self):
        """From here on, only what the mirrors held is left."""
        self.is_multiple()
        self.rig.kill_hosts(*self.rig.names)
        for process in self.processes:
            if process["role"] == "primary":
                shutil.rmtree(process["dir"])
