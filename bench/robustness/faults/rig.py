"""Four machines on one: each host has a network namespace and a disk of its own, and can be hurt in every usual way.

It must run in private network, mount and process namespaces, so it can touch nothing else, and all dies with it.
Its addresses are beyond loopback, so every client gives a password and every link has TLS.
A cut is silent, as a failed switch is. Clients can reach every host throughout, a cut-off leader included.
"""

import atexit
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from promises.rights import WATCHWORD

sys.path.append(str(Path(__file__).resolve().parents[2]))
from harness.machines import PORT, Machines
from harness.machines import shell as sh
from harness.processes import kill, paused, send, thread_states, wait_for

PRIVATE_NAMESPACES = "unshare --map-root-user --net --mount --pid --fork --mount-proc --kill-child".split()
HOSTS = ["h0", "h1", "h2", "h3"]
# Each coordinator has a rack of its own, and the first shares it with the plain host.
RACKS = [["h0", "h3"], ["h1"], ["h2"]]
# The kernel learns only 1,024 hardware addresses, over all namespaces.
MAX_HOSTS_USING_ARP = 8
RESULT_PORT = PORT + 2
DOOMED_ADDRESS = "10.9.0.101"
DISK_SIZE = "4g"
HEALTH_TIMEOUT = 120
CAPS = {"coordinator": 1 << 30, "segment": 256 << 20, "host": 256 << 20}


class Stuck(Exception):
    """The cluster did not get where it should have."""


def address(host):
    return f"10.9.0.{int(host[1:]) + 1}"


def set_aside(scratch):
    """Returns a folder that outlasts the run, with all that its clusters left but their data and their secrets."""
    kept = tempfile.mkdtemp(prefix="ledgerline-logs-")
    return shutil.copytree(scratch, kept, ignore=shutil.ignore_patterns("disks", "secrets"), dirs_exist_ok=True)


@contextmanager
def traced(pids, calls, injection, *paths):
    """Tampers with the processes' system calls. Yields an event that is set when one of those calls is entered."""
    targets = [f"--attach={pid}" for pid in pids] + [f"--trace-path={path}" for path in paths if path]
    command = ["strace", "-f", "-qq", f"--trace={calls}", f"--inject={calls}:{injection}", *targets]
    tracer, entered = subprocess.Popen(command, stderr=subprocess.PIPE), threading.Event()

    def listen():
        while output := os.read(tracer.stderr.fileno(), 1 << 16):
            if any(f"{call}(".encode() in output for call in calls.split(",")):
                entered.set()

    threading.Thread(target=listen, daemon=True).start()
    try:
        yield entered
    finally:
        tracer.kill()
        tracer.wait()


class Rig(Machines):
    def __init__(self, program, folder, disks_in_memory=True, threads=2, patience=HEALTH_TIMEOUT, segments_per_host=2, has_load_folder=False, racks=(), settings=""):
        """`racks` lists the hosts of each rack, which are then all the hosts."""
        self.racks = racks
        self.names = [f"h{number}" for number in range(sum(map(len, racks)))] or list(HOSTS)
        self.segments_per_host, self.added = segments_per_host, set()
        super().__init__(program, Path(folder), self.names)
        self.folder, self.supervisors = self.dir, self.hosts
        self.peaks, self.panics, self.patience = Counter(), set(), patience
        self.segments, self.leaks = range(len(self.names) * segments_per_host), set()
        sh("mount -t tmpfs tmpfs /run && ip link set lo up")
        self.build_network()
        if len(self.names) > MAX_HOSTS_USING_ARP:
            self.fix_hardware_addresses()
        if has_load_folder:
            self.disk("shared").mkdir(parents=True)
            # Each host has mounts of its own, and must see what is mounted here later.
            sh(f"mount --bind --make-shared {self.disk('shared')} {self.disk('shared')}")
            settings += f'load_folder = "{self.disk("shared")}"\n'
        for host in self.names:
            self.disk(host).mkdir(parents=True, exist_ok=True)
            if disks_in_memory:
                sh(f"mount -t tmpfs -o size={DISK_SIZE} tmpfs {self.disk(host)}")
        self.configure(self.with_racks(self.configuration(self.names, segments_per_host, threads, settings)))
        threading.Thread(target=self.watch_memory, daemon=True).start()
        # The disks vanish with the namespace, so a trial that ends in an exception must save the logs too.
        atexit.register(self.stop)
        self.start(*self.names)
        self.found()
        self.dsn = self.await_health()["dsn"].replace("@", f":{self.password}@")

    def with_racks(self, configuration):
        """The first hosts of the first three racks have the coordinators."""
        for number, rack in enumerate(self.racks):
            for host in rack:
                configuration = configuration.replace(f'name = "{host}"\n', f'name = "{host}"\nrack = "r{number}"\n')
        coordinators = [rack[0] for rack in self.racks] or self.names
        return configuration.replace(json.dumps(self.names[:3]), json.dumps(coordinators[:3]))

    def fix_hardware_addresses(self):
        links = {host: json.loads(subprocess.check_output(["ip", "-n", host, "-json", "link", "show", "eth0"]))[0] for host in self.names}
        commands = "".join(f"neigh replace {address(host)} lladdr {link['address']} dev eth0\n" for host, link in links.items())
        for host in self.names:
            subprocess.run(["ip", "-n", host, "-batch", "-"], input=commands, text=True, check=True)

    def wire(self, host):
        """The namespace takes the host's name, so that `ip` can list its processes. It then needs none to hold it."""
        super().wire(host)
        with self.machines.pop(host) as holder:
            sh(f"ip netns attach {host} {holder.pid}")

    def on(self, host):
        return super().on(host) if host in self.machines else ["ip", "netns", "exec", host]

    def disk(self, host):
        return self.folder / "disks" / host

    def start(self, *hosts):
        for host in hosts:
            if host not in self.supervisors or self.supervisors[host].poll() is not None:
                self.start_host(host, *["--join"] * (host in self.added))

    def join(self, host):
        """Makes one more machine, whose host waits to be added to the cluster."""
        self.numbers[host] = len(self.numbers) + 1
        self.wire(host)
        self.disk(host).mkdir()
        sh(f"mount -t tmpfs -o size={DISK_SIZE} tmpfs {self.disk(host)}")
        self.names.append(host)
        self.added.add(host)
        self.start(host)

    def pids(self, *hosts):
        return [int(pid) for host in hosts for pid in subprocess.check_output(["ip", "netns", "pids", host]).split()]

    def kill_hosts(self, *hosts):
        self.note_peaks()
        send(signal.SIGKILL, [self.supervisors[host].pid for host in hosts])
        kill(*self.pids(*hosts))
        for host in hosts:
            self.supervisors[host].wait()

    def cut_power(self, host):
        """Its connections vanish without a word, and it is left with a kernel that knows none of them. Its disk loses nothing."""
        sh(f"ip link del to-{host}")
        self.kill_hosts(host)
        sh(f"ip netns del {host}")
        self.wire(host)

    @contextmanager
    def doomed_clients(self):
        """Connections that are made in the block come from an address that vanishes at its end."""
        sh(f"ip addr add {DOOMED_ADDRESS}/32 dev lan && ip route add 10.9.0.0/28 dev lan src {DOOMED_ADDRESS}")
        for host in HOSTS:
            sh(f"ip -n {host} neigh replace {DOOMED_ADDRESS} lladdr 02:00:00:00:02:00 dev eth0")
        yield
        sh(f"ip route del 10.9.0.0/28 && ip addr del {DOOMED_ADDRESS}/32 dev lan")
        for host in HOSTS:
            sh(f"ip -n {host} neigh replace {DOOMED_ADDRESS} lladdr 02:00:00:00:00:00 dev eth0")

    @contextmanager
    def held_down(self, *processes):
        """Kills them, and keeps their hosts from starting them again."""
        with paused(*{self.supervisors[process["host"]].pid for process in processes}):
            kill(*(process["pid"] for process in processes))
            yield

    def status(self, avoiding=()):
        for host in (host for host in reversed(self.names) if host not in avoiding):
            if report := subprocess.run([self.program, "status", "--json", "--dir", self.disk(host)], capture_output=True).stdout:
                return json.loads(report)
        return {"healthy": False, "takes_writes": False, "processes": []}

    def await_health(self):
        status = wait_for(lambda: (status := self.status())["healthy"] and status, self.patience, every=0.3)
        if not status:
            ailing = [f"{it['role']} {it['segment']} on {it['host']} is {it['state']}" for it in self.status()["processes"] if it["state"] != "up"]
            raise Stuck(f"not healthy after {self.patience} s: {', '.join(ailing)}")
        return status

    @contextmanager
    def cut(self, pairs):
        """Packets from the first of each pair to the second go to a hardware address that nobody has."""
        sh(" && ".join(f"ip -n {one} neigh replace {address(other)} lladdr 02:00:00:00:00:00 dev eth0" for one, other in pairs))
        yield
        sh(" && ".join(f"ip -n {one} neigh del {address(other)} dev eth0" for one, other in pairs))

    @contextmanager
    def throttled(self, hosts, rate, direction="outgoing"):
        ends = [(f"-n {host}", "eth0") if direction == "outgoing" else ("", f"to-{host}") for host in hosts]
        sh(" && ".join(f"tc {side} qdisc add dev {device} root tbf rate {rate} burst 16k latency 50ms" for side, device in ends))
        yield
        sh(" && ".join(f"tc {side} qdisc del dev {device} root" for side, device in ends))

    @contextmanager
    def full_disk(self, host):
        disk = self.disk(host)
        sh(f"mount -o remount,size={shutil.disk_usage(disk).used + (32 << 20)} tmpfs {disk}")
        subprocess.run(["dd", "if=/dev/zero", f"of={disk}/filler", "bs=64k"], capture_output=True)
        yield
        (disk / "filler").unlink()
        sh(f"mount -o remount,size={DISK_SIZE} tmpfs {disk}")

    @contextmanager
    def crowded_disks(self, share_used: float, least_bytes: int) -> Iterator[None]:
        """Shrinks every disk to fit what it holds. One that would be smaller than `least_bytes` is padded with a filler."""
        for disk in map(self.disk, self.names):
            used = shutil.disk_usage(disk).used
            size = max(least_bytes, int(used / share_used))
            sh(f"mount -o remount,size={size} tmpfs {disk} && fallocate -l {max(1, int(size * share_used) - used)} {disk}/filler")
        yield
        for disk in map(self.disk, self.names):
            (disk / "filler").unlink(missing_ok=True)
            sh(f"mount -o remount,size={DISK_SIZE} tmpfs {disk}")

    @contextmanager
    def read_only_disk(self, host):
        """Files that are open for writing stay so, as they do when only the folder is mounted over."""
        # `ip netns exec` has given each host process mounts of its own, which its children share.
        enter = f"nsenter --mount --target {self.supervisors[host].pid}"
        sh(f"{enter} mount --bind -o ro {self.disk(host)} {self.disk(host)}")
        yield
        sh(f"{enter} umount --lazy {self.disk(host)}")

    @contextmanager
    def without_inodes(self, host):
        """Another program takes each one that comes free."""
        disk, stop = self.disk(host), threading.Event()
        before = os.statvfs(disk)
        (disk / "other").mkdir()
        sh(f"mount -o remount,nr_inodes={before.f_files - before.f_ffree + 200} tmpfs {disk}")

        def take():
            while not stop.wait(0.05):
                with suppress(OSError):
                    while True:
                        (disk / "other" / str(time.time_ns())).touch()

        (thief := threading.Thread(target=take, daemon=True)).start()
        yield
        stop.set()
        thief.join()
        shutil.rmtree(disk / "other")
        sh(f"mount -o remount,nr_inodes={before.f_files} tmpfs {disk}")

    @contextmanager
    def filtering(self, host, rule):
        """Applies a rule of nftables to the packets that arrive at the host."""
        sh(f"ip netns exec {host} nft 'table inet wall {{ chain arriving {{ type filter hook input priority 0; {rule}; }}; }}'")
        yield
        sh(f"ip netns exec {host} nft delete table inet wall")

    def dropping_large_packets(self, host, senders):
        """Those that arrive at the host from these others."""
        return self.filtering(host, f"ip saddr {{ {', '.join(map(address, senders))} }} meta length > 1000 drop")

    def blocking_port(self, host, port, sender=None):
        """For all that arrives at the host from that sender, or else from anywhere but itself."""
        source = address(sender) if sender else f"!= {address(host)}"
        return self.filtering(host, f"ip saddr {source} tcp dport {port} drop")

    def failing_new_connections(self, host, how):
        """Those between the host and the others. The open ones go on working, and clients can still connect."""
        rules = {"dials": "syn | ack drop", "accepts": "syn drop", "refuses": "syn reject with tcp reset"}
        others = ", ".join(address(other) for other in HOSTS if other != host)
        return self.filtering(host, f"ip saddr {{ {others} }} tcp flags & (syn | ack) == {rules[how]}")

    @contextmanager
    def without_free_ports(self, host):
        sh(f"ip netns exec {host} sysctl -q net.ipv4.ip_local_reserved_ports=32768-60999")
        yield
        sh(f"ip netns exec {host} sh -c 'echo > /proc/sys/net/ipv4/ip_local_reserved_ports'")

    @contextmanager
    def unplugged(self, host):
        """Unlike a cut, this keeps the clients from it too. They are told nothing."""
        sh(f"ip link set to-{host} nomaster")
        yield
        sh(f"ip link set to-{host} master lan")

    @contextmanager
    def without_uplink(self, hosts):
        """They still reach each other, and nothing else, as when their switch has lost its link to the rest."""
        plug_into = lambda switch: subprocess.run(["ip", "-batch", "-"], input="".join(f"link set to-{host} master {switch}\n" for host in hosts), text=True, check=True)
        sh("ip link add island up type bridge")
        plug_into("island")
        yield
        plug_into("lan")
        sh("ip link del island")

    @contextmanager
    def crashing(self, host, period):
        """All but the host process, which starts them again."""
        stop = threading.Event()

        def crash():
            while True:
                self.note_peaks()
                send(signal.SIGKILL, set(self.pids(host)) - {self.supervisors[host].pid})
                if stop.wait(period):
                    return

        (killer := threading.Thread(target=crash, daemon=True)).start()
        yield
        stop.set()
        killer.join()

    def wipe(self, host):
        self.keep_logs(host)
        sh(f"find {self.disk(host)} -mindepth 1 -delete")

    def back_up(self, host):
        """The disk as it was at one instant."""
        command = [sys.executable, Path(__file__).with_name("snapshot.py"), self.disk(host), Path("/run", host), *map(str, self.pids(host))]
        # The kernel may share the processors out by session.
        subprocess.run(command, check=True, start_new_session=True)

    def restore(self, host):
        self.wipe(host)
        sh(f"cp -a /run/{host}/. {self.disk(host)}")

    def keep_logs(self, host):
        for log in self.disk(host).glob("logs/*"):
            text = log.read_text(errors="replace")
            self.panics.update(re.findall(r"panicked at .*\n.*", text))
            if self.password in text or WATCHWORD in text:
                self.leaks.add(f"a password is in {host}'s {log.name}")
            with open(self.folder / f"{host}-{log.name}", "a") as kept:
                kept.write(text)

    def note_peaks(self):
        for process in Path("/proc").glob("[0-9]*"):
            with suppress(OSError, IndexError):
                role = (process / "cmdline").read_text().split("\0")[1]
                if role in CAPS:
                    self.peaks[role] = max(self.peaks[role], int(re.findall(r"VmHWM:\s*(\d+)", (process / "status").read_text())[0]) << 10)

    def watch_memory(self):
        while True:
            self.note_peaks()
            time.sleep(0.5)

    def stop(self):
        """Returns what was wrong with the processes themselves."""
        atexit.unregister(self.stop)
        self.kill_hosts(*self.names)
        for host in self.names:
            self.keep_logs(host)
        over = [f"a {role} reached {peak >> 20} MiB" for role, peak in self.peaks.items() if peak > CAPS[role]]
        return over + sorted(self.panics | self.leaks)


def conclude(rig: Rig, folder: str, is_right: bool, keeps_logs: bool) -> bool:
    """Stops the cluster, prints what was wrong with its processes, and returns whether the run passed."""
    problems = rig.stop()
    print(*problems, "Peak MiB:", {role: peak >> 20 for role, peak in rig.peaks.items()}, flush=True)
    has_passed = is_right and not problems
    if keeps_logs or not has_passed:
        print("The cluster's logs are in", set_aside(folder), flush=True)
    subprocess.run(["umount", *map(rig.disk, HOSTS)], check=True)
    return has_passed
