# Suspicions about failovers

- **Above 256 hosts, a link that drops large packets is found only once rows have stalled on it.** That breaks no promise: until then it has harmed nothing, and from then on the same trials find it at any size.
  It was staged with a build that probes only neighbours, as a cluster of that size does. In `hang/a-link-that-drops-large-packets-stops-every-join.py` the join was answered after 19 s, and `healthy` was false.
