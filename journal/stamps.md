# Stamps, so that no handler sees a mix

**Modelled, and not in the daemon.** `dev/models/src/stamps` has the rules. [The bug](bugs/handler-on-a-stale-machine-sees-a-mix.md) is open.
