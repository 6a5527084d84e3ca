"""What each case took when it was last recorded. The record decides only when and where a case runs, and never its verdict."""

from dataclasses import dataclass
from pathlib import Path

RECORD = Path(__file__).with_name("costs.txt")
HEADER = "# Seconds, processor seconds, and name. `scripts/test --record` rewrites this file.\n"
MIN_RECORDED_SECONDS = 4


@dataclass(frozen=True)
class Cost:
    seconds: float
    processor_seconds: float

    @property
    def cores(self) -> float:
        """How many cores it keeps busy, on average."""
        return self.processor_seconds / self.seconds


UNRECORDED = Cost(20, 20)
"""Most such cases are quick. A new one may not be, so they do not go last."""


def read() -> dict[str, Cost]:
    lines = [line.split(maxsplit=2) for line in RECORD.read_text().splitlines()[1:]]
    return {name: Cost(float(seconds), float(processor_seconds)) for seconds, processor_seconds, name in lines}


def write(costs: dict[str, Cost], path: Path, min_seconds: float = MIN_RECORDED_SECONDS) -> None:
    lines = [f"{cost.seconds:6.1f} {cost.processor_seconds:6.1f} {name}\n" for name, cost in sorted(costs.items()) if cost.seconds >= min_seconds]
    path.write_text(HEADER + "".join(lines))
