# Connections that break only after much data go unnoticed (open)

- **Found by** the work on [failed dials](../failed-dials.md), which left this case.
- **How it shows.** A firewall resets each connection of one host once it has carried 60 kB. Every larger join fails, and `status` says healthy.
- **Cause.** The next trial connection carries less, and so clears the host.
- **Tried.** The trial was a handshake, and is now an echo of 10 KiB. That mended resets after 2,000 bytes, but any fixed size leaves larger ones.
- **Left to try.** Make the trial as large as what the broken connection had carried, or blame a peer whose connections keep breaking after it has been cleared.
- **Test.** `failover/connections-that-break-only-after-much-data-go-unnoticed.py`, an expected failure.
