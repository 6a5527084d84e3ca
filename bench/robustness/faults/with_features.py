"""A trial with the clients of `features` beside those of `promises`, which time the faults and the outages."""

from random import Random

from features.check import idle_writers, judge
from features.clients import Features
from promises.check import PROMISED_RECOVERY
from promises.clients import Recording, now

from .rig import HOSTS, Rig, Stuck, wait_for
from .trial import conclude, inflict_all


def run(args, folder, seed, plan):
    rig, faults, problems = Rig(args.ledgerline, folder, segments_per_host=args.segments_per_host, has_load_folder=True), [], []
    with Recording(rig.dsn, rig.folder / "record.jsonl", seed) as recording, Features(rig.dsn, rig.folder / "features.jsonl", seed) as features:

        def await_every_writer():
            since = now()
            wait_for(lambda: len(features.lines) > 100 and not idle_writers(features.lines[:], since), PROMISED_RECOVERY, every=1)

        await_every_writer()
        for host in HOSTS:
            rig.back_up(host)
        try:
            inflict_all(rig, recording, Random(seed), [*plan, ["lose_every_primary"]], faults)
        except Stuck as stuck:
            problems.append(f"after {faults[-1]['what']}: {stuck}")
        await_every_writer()
    verdict = judge(features.lines, faults)
    (rig.folder / "features.txt").write_text(verdict.report() + "\n")
    conclude(rig, recording, faults, problems + verdict.problems() + rig.stop(), verdict.tally)
