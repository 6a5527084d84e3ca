# A firewall that stopped one host's dials stopped every join

**Showed.** One host dropped what another sent to its copies' ports, but its own connections to that one worked. No query that moved rows ended, and `status` said healthy. An independent review found it.

**Cause.** A cut was believed only if both ends reported it, so that a dead or paused copy is not taken for one. The fault tests' cuts of one direction drop the replies too, so both ends did report those.

**Fix.** One end's word is enough once it has stood for 15 s, during all of which every copy at the other end answered the leader. A starved cluster then waits as much longer as for any cut.
The 15 s were stretched too at first. An independent review found that a leader which ran 1.3 s late then took 67 s.
Once believed, it stays so for as long as any cut is remembered. An independent review found that a pause of either end began the 15 s anew, while the cut was forgotten after 10, so the primaries went back across it.
A stand-in that had yet to answer did the same, and then a host that accused all others could cost one of those its primaries.
A check for an address that its host had left was taken out again: no address changes while a process lives.

**Test.** The reproduction. Its join is answered after 17 s, and after 17 to 23 s if the firewall rejects, resets, or stops only new connections.
Four scenarios of the simulation cover the pause, a late leader, a host that accuses all others, and a complaint about a paused copy.

**Cost.** A single blocked port takes all the primaries off one of the two hosts, as any cut does. On a badly starved cluster the wait grows to about 30 s.
