"""A trial with the clients of `features` beside those of `promises`, which time the faults and the outages."""

from random import Random

from features.check import idle_writers, judge
from features.clients import Features
from promises.check import PROMISED_RECOVERY
from promises.clients import Recording, now

from .repertoire import Fault
from .rig import RACKS, Rig, Stuck, wait_for
from .trial import conclude, inflict_all


def record_and_judge(rig, seed, plan, kind=Fault):
    """Returns both recordings and the faults, with the problems and the tally of the second set of clients."""
    faults, problems = [], []
    with Recording(rig.dsn, rig.folder / "record.jsonl", seed) as recording, Features(rig.dsn, rig.folder / "features.jsonl", seed) as features:

        def await_every_writer():
            since = now()
            wait_for(lambda: len(features.lines) > 100 and not idle_writers(features.lines[:], since), PROMISED_RECOVERY, every=1)

        await_every_writer()
        for host in rig.names:
            rig.back_up(host)
        try:
            inflict_all(rig, recording, Random(seed), [*plan, ["lose_every_primary"]], faults, kind=kind)
        except Stuck as stuck:
            problems.append(f"after {faults[-1]['what']}: {stuck}")
        await_every_writer()
    verdict = judge(features.lines, faults)
    (rig.folder / "features.txt").write_text(verdict.report() + "\n")
    return recording, features, faults, problems + verdict.problems(), verdict.tally


def run(args, folder, seed, plan):
    rig = Rig(args.ledgerline, folder, segments_per_host=args.segments_per_host, has_load_folder=True, racks=RACKS if args.racks else ())
    recording, _, faults, problems, tally = record_and_judge(rig, seed, plan)
    conclude(rig, recording, faults, problems + rig.stop(), tally)
