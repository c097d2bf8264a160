---
state: fixed
---
# The relay gives NATS only 10 s

Found by an independent check.

**How it showed.** It failed then despite `--timeout-s 60`.

**Cause.** That is the library's default.

**Fix.** It is turned off.

**Cost.** None.

**Test.** `a_relay_gives_nats_all_of_its_timeout`.
