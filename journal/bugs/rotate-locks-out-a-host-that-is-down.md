---
state: fixed
---
# `fleet rotate` retires the old authority without sparing a host that is down, and so locks that host out

Found by an independent check.

**Kind:** other: a sound host is shut out. With one replica its committed data is out of reach until the host is replaced and its log is carried over by hand. It is new since `f5844a5e`.

**Promise:** a host can miss five new authorities in a row, and one that is down keeps its certificate. If that is unknown, the command refuses. An upgrade goes host by host, with the new release on the operator's machine first.

**Steps:** four hosts, a store on host 3, and an operator's directory without the hosts' directories. There are three ways:
1. Host 3 is down during `rotate --authority` of `f5844a5e`. The others are upgraded, and this release runs a plain `fleet rotate`. Host 3 returns, and no peer or operator accepts it (`UnknownCA`). Each later `rotate` says "Missed: 3".
2. All is of this release. A plain `rotate` gets Ctrl-C once host 3 has stored its certificate. Host 3 goes down, and `rotate --authority` says "The hosts that were missed keep their certificates". Host 3 is locked out in the same way.
3. This release's `rotate --authority` runs on daemons of `f5844a5e` while host 3 is down, and says the same. Host 3 returns, and its peers refuse it. Here another `rotate` mends it.

**Repeated:** the first and third 3 of 3 runs, the second 2 of 2. **Controls:** with the command of `f5844a5e` (1, 3), or without the interrupt (2), the store answers at once.

**Cause:** in `crates/daemon/src/operator/certificates.rs`,
1. only `renew_authority` checks that each silent host's certificate is known. `retire_authorities` runs in every `rotate`, and takes an empty `certificates_of` for nothing to spare, which makes the retirement final;
2. `renew` does not note a certificate before it sends it. The outdated note is still above `serial_min`, so the wrong certificate is spared;
3. the earlier daemon does not know `Retire.spared`, and takes each retirement as final. Both releases have protocol 10, so nothing holds the decree back.

**The fix:** no rotation retires an authority while a silent host's certificate is unknown, or while a daemon that would spare none answers. It says that the old key is still good. A certificate is noted before it is sent. One that another directory's interrupted `rotate` has sent is still unknown, and its host must be replaced.

**What it costs:** one small write for each host in a rotation.

**Test:** `a_rotation_retires_no_authority_while_it_does_not_know_the_certificate_of_a_silent_host`.
