# A firewall that stopped one host's dials stopped every join

**Showed.** One host dropped what another sent to its copies' ports, but its own connections to that one worked. No query that moved rows ended, and `status` said healthy. An independent review found it.

**Cause.** A cut was believed only if both ends reported it, so that a dead or paused copy is not taken for one. The fault tests' cuts of one direction drop the replies too, so both ends did report those.

**Fix.** One end's word is enough once it has stood for 15 s, during all of which every copy at the other end answered the leader. The limit is stretched like the others.
A copy no longer keeps probing an address that its host has left, since that complaint would now count.

**Test.** The reproduction. Its join is answered after 17 s, and after 17 to 23 s if the firewall rejects, resets, or stops only new connections.

**Cost.** A single blocked port takes all the primaries off one of the two hosts, as any cut does.
