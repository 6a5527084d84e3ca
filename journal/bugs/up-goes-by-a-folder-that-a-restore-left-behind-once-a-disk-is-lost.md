# `up` went by a folder that a restore had left behind

- **Found by** a review of the fix for finding the cluster, before it was released.
- **How it showed.** After one coordinator's folder was lost, `up` started the wrong hosts, and the cluster served nothing.
- **Cause.** It read every folder as soon as one coordinator's was missing.
- **Fix.** It does so only if most are, since the others know the layout.
- **Tests.** The reproduction of this name.
- **Cost.** None.
