---
state: fixed
---
# `fleet upgrade --without` sent the operator back to 0.3.0 although the upgrade had gone ahead

Found by the test suite, before any release had it.

**Cause.** A fleet that cannot go host by host was told so whenever no host was awaited. That includes the moment at which the last one is excused.

**Fix.** Naming hosts that stay down is the way for all hosts at once, and gets no such advice.

**Test.** `an_excused_host_follows_once_the_others_have_opened`.
