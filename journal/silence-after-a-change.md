# Silence after a change of plan or leader

Healthy hosts [lost their roles at each change of layout](bugs/a-change-of-layout-takes-the-roles-of-healthy-hosts-in-a-wide-cluster.md).
The rule that ends it: **a silence counts only from a question that was asked.** Resetting each link's clock with each plan lost, since frequent plans
would then hide a real cut. So did only keeping the probes running, since a starved process's late timer would still count against its peer.

Each detector was then asked what it concludes just after a change, at 48, 192 and 1,000 hosts.

| Detector | Just after a change | How it is known |
| --- | --- | --- |
| Probes | Wrong, and mended. A plan that changed only the interval also forgot a real cut for up to 15 s. | Unit tests |
| Silence of copies | Wrong, and mended. A new leader's clock ran while it dialled, so if its first round took over 3 to 6 s, the last copies lost their roles. Among over 64 copies, their clock now stands while first answers come less than 1.5 s apart. Doing so in small clusters too slowed the replacement of a degraded leader's copies, which the simulation caught. | The detector alone, at all three widths |
| Making the plans | The leader sorted all homes for each copy, under the detector's lock. Above 256 hosts it now sorts only the neighbours'. | Reading; not timed |
| Slow links | A plan abandoned the bandwidth probes on their way. They now go on. | Reading |
| Failed dials | Sound: they count only for as long as both ends have answered this leader. | Reading |
| Blocked links, disks | Sound: the copies measure these, whatever the plan or leader. | Reading |
| A cut whose probers change | Forgotten until the new pair has probed, which above 160 hosts can be longer than the 10 s for which the leader remembers it. The faulty host may get roles back for that moment. Not mended. | Reading |
