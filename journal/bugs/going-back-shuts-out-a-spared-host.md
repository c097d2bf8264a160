---
state: fixed
---
# After `rotate --authority` has spared a host that was down, each host that goes back to the previous release shuts that host out

Found by an independent check.

**Kind:** other.

**Promise:** until an upgrade is finalized, any host can go back. A host that misses a new authority keeps its certificate.

**Steps:** all four hosts run the new release. Run `fleet rotate --authority` while host 3 is down, and start host 3 again. `fleet show` says that all is well. Take hosts 0 and 1 back to the previous release. Both refuse host 3 with `UnknownIssuer`, so its log has no majority, and it commits nothing. `fleet show` names silent replicas, but not the certificate.

**Repeated:** 4 of 4 runs. **Control:** if host 3 is up during the rotation, both go back, and all is well.

**Cause, from reading:** the previous release takes `Retire` for final, and ignores `spared`. `retire_authorities` (`crates/daemon/src/operator/certificates.rs`) only checks what runs at that moment. Nothing stops or warns of going back while a certificate is spared.

**The fix:** certificates are spared only from protocol 11 on, when no host can go back.

**What it costs:** until the upgrade is finalized, [the old key stays good](old-authority-outlasts-an-upgrade.md) while a host is down and not replaced.

**Test:** `no_certificate_is_spared_while_a_host_may_go_back_to_a_release_that_would_refuse_it`. The independent check now needs the second `rotate` that the first one asks for, since `fleet show --wait` waits while the old key is good. With that it passes.
