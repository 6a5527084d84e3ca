# Two new disks make a coordinator that was behind serve old rows

- **Found by** an independent test.
- **How it showed.** Two coordinators' disks were replaced while the third was behind. Three hosts served old rows and took writes. With a fourth, its witness stopped every log-in.
- **Cause.** Only a folder that showed a former log counted as having lost one. An empty folder doubled as the operator's consent.
- **Fix.** Any two empty logs beside a founded one make the coordinators wait and say why. `declare-lost --accept-loss` is the consent: see [lost logs](../lost-logs.md).
- **Test.** The reproduction of this name, and the simulation of moves and lost disks.
- **Cost.** Two lost disks need an operator, even if the third log was current.
