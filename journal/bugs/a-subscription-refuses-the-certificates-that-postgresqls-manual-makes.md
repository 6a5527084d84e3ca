# Subscriptions refused the certificates of PostgreSQL's manual

- **Found by** an independent test.
- **How it showed.** 08006 for a certificate that is self-signed, is of X.509 version 1, or has its host only as its common name. `prefer` could not reach a `hostnossl` publisher.
- **Cause.** webpki refuses all three, and there was one try.
- **Fix.** Only with a file as `sslrootcert`, a valid certificate also passes if it is in that file, or is of version 1 and signed by an unconstrained authority there.
  The common name counts if there is no other name of a host, and no authority has name constraints. The handshake's signature is checked in every case.
  `prefer` tries again in plain only after 28000, and never after a failed verification.
- **Test.** The reproduction of this name, with the certificates that must still be refused.
- **Cost.** The `x509-parser` crate. Version 1 is still refused under TLS 1.2, and behind an intermediate that is not in the file. A wildcard counts only as an alternative name.
