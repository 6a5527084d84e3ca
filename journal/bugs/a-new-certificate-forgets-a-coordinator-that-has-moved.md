# A new certificate forgot a coordinator that had moved

**Seen.** After `secrets --also-named` was run for a load balancer, `verify-full` clients could not use the moved coordinator.

**Cause.** The certificate named only the founding coordinators and that run's names.

**Fix.** It keeps the names of the certificate that it replaces. `--no-longer-named` drops one, which leaving it out used to do.

**Tests.** The reproduction; `every_kind_of_name_is_read_back_and_a_cut_certificate_has_none`; `tls::`, which keeps one name and drops another.

**Cost.** A coordinator's former address stays in the certificate until it is dropped, and a founding coordinator's for good.
