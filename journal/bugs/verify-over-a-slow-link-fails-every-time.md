# `archive verify` never succeeds over a slow link

- **Found by** an independent test of the operator's tools. It is open.
- **How it shows.** Over a link of about 60 KB/s, `archive verify` fails each time with "no answer within 180 s".
- **Cause.** A transfer that times out raises the limit only for its own process, and nothing repeats a read.
- **Left to try.** Time a read by its progress.
- **Test.** The reproduction of this name.
