"""A cluster as docs/deploy.md builds one: `ledgerline secrets`, `ledgerline host` on machines that are network namespaces, then `ledgerline init`.

The caller must be root, in a network namespace of its own. That namespace has the switch, and is the clients' machine.
"""

import json
import subprocess
from collections.abc import Sequence
from pathlib import Path
from typing import Any

from .processes import wait_for

PORT = 5432
CLIENT_ADDRESS = "10.9.0.100"
CLIENT_HARDWARE_ADDRESS = "02:00:00:00:02:00"


def shell(command: str, on: Sequence[str] = ()) -> None:
    subprocess.run([*on, "sh", "-c", command], check=True)


def await_health(program: str | Path, host_folder: Path, seconds: float = 300) -> dict[str, Any]:
    """Returns the status of a host's cluster, once that is healthy."""

    def status_if_healthy() -> dict[str, Any]:
        status = json.loads(subprocess.run([program, "status", "--dir", host_folder, "--json"], capture_output=True).stdout or "{}")
        return status if status.get("healthy") else {}

    status = wait_for(status_if_healthy, seconds, every=1)
    if not status:
        raise TimeoutError("the cluster did not become healthy")
    return status


class Machines:
    """The machines have the addresses 10.9.0.1, 10.9.0.2 and so on, in the order of `names`."""

    def __init__(self, program: str | Path, folder: Path, names: Sequence[str]) -> None:
        self.program = program
        # The hosts that run another program than that.
        self.programs: dict[str, str | Path] = {}
        self.dir = folder
        self.file = folder / "cluster.toml"
        self.numbers = {name: number for number, name in enumerate(names, start=1)}
        # For each machine, the idle process that holds its namespace, and its host process.
        self.machines: dict[str, subprocess.Popen[bytes]] = {}
        self.hosts: dict[str, subprocess.Popen[bytes]] = {}

    def address(self, name: str) -> str:
        return f"10.9.0.{self.numbers[name]}"

    def disk(self, name: str) -> Path:
        return self.dir / name

    def on(self, name: str) -> list[str]:
        """The words that run a command on that machine."""
        return ["nsenter", f"--net=/proc/{self.machines[name].pid}/ns/net"]

    def build_network(self) -> None:
        shell(f"ip link add lan address {CLIENT_HARDWARE_ADDRESS} type bridge && ip addr add {CLIENT_ADDRESS}/24 dev lan && ip link set lan up")
        for name in self.numbers:
            self.wire(name)

    def wire(self, name: str) -> None:
        """Makes a machine, and plugs it into the switch by the cable `to-NAME`."""
        machine = subprocess.Popen(["unshare", "--net", "sh", "-c", "echo; exec cat"], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        assert machine.stdout
        machine.stdout.readline()
        self.machines[name] = machine
        hardware_address = f"02:00:00:00:01:{self.numbers[name]:02x}"
        self.lay_cable(name, hardware_address)
        shell(f"ip link set to-{name} master lan up")
        shell(f"ip link set lo up && ip addr add {self.address(name)}/24 dev eth0 && ip link set eth0 up", on=self.on(name))

    def lay_cable(self, name: str, hardware_address: str) -> None:
        shell(f"ip link add to-{name} type veth peer name eth0 address {hardware_address} netns {self.machines[name].pid}")

    def configuration(self, names: Sequence[str], segments_per_host: int, threads: int = 2, settings: str = "") -> str:
        """The file of a cluster of these machines. The first three of all the machines have the coordinators."""
        text = f"cluster_id = 7\nsegments_per_host = {segments_per_host}\nthreads_per_segment = {threads}\n"
        text += f"coordinators = {json.dumps(list(self.numbers)[:3])}\n{settings}\n"
        return text + "".join(f'[[hosts]]\nname = "{name}"\naddress = "{self.address(name)}"\nport = {PORT}\n' for name in names)

    def configure(self, text: str) -> None:
        self.file.write_text(text)
        subprocess.run([self.program, "secrets", "--config", self.file], check=True, stdout=subprocess.DEVNULL)
        self.password = (self.dir / "secrets/password").read_text().strip()

    def found(self) -> None:
        """Founds the cluster, once its hosts have been started. Those of release 0.4.0 and before do that by themselves."""
        program = self.programs.get(next(iter(self.numbers)), self.program)
        if subprocess.run([program, "init", "--help"], capture_output=True).returncode == 0:
            subprocess.run([program, "init", "--config", self.file, "--timeout=300"], check=True, stdout=subprocess.DEVNULL)

    def start_host(self, name: str, *options: str, prefix: Sequence[str] = ()) -> None:
        words: list[str | Path] = [self.programs.get(name, self.program), "host", "--config", self.file, "--name", name, "--dir", self.disk(name), *options]
        # In the caller's session, a paused host would be hung up on when whoever started the caller exits.
        with open(self.dir / f"{name}.out", "a") as output:
            self.hosts[name] = subprocess.Popen([*self.on(name), *prefix, *words], stdout=output, stderr=output, start_new_session=True)
