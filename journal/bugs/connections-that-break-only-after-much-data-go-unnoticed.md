# Connections that break only after much data go unnoticed

- **Found by** the work on [failed dials](../failed-dials.md), which left this case.
- **How it shows.** A firewall resets each connection of one host once it has carried 60 kB. Every larger join fails, and `status` says healthy.
- **Cause.** The next trial connection carries less, and so clears the host.
- **Tried.** The trial was a handshake, and is now an echo of 10 KiB. That mended resets after 2,000 bytes, but any fixed size leaves larger ones.
- **Fix.** The work that broke sets the trial: it must carry twice as much, each way. After a first break that is cut to 256 KiB, and after another within two minutes to 1 GiB. A break that a write meets first now counts too, as does a connection that is replaced for stalling.
- **Rejected.** Blaming a peer whose connections keep breaking. A receiver also hangs up on a frame for which it has no memory, so one bad query could get a sound host blamed. Only failed dials and trials lengthen a streak.
- **Test.** The reproduction of this name. Its joins are served after 12 s.
- **Cost.** While such a fault lasts, each process sends up to 32 peers as much as it lets through, every 3 s. Two chance resets can cost one trial of 1 GiB.
- **Not covered.** A firewall that resets connections by their age. That was not staged.
