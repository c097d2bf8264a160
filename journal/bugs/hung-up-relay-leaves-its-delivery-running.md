# After a relay's process group gets SIGHUP, its delivery now keeps running, and lands after later events.

Found by an independent check. Open.

**Kind.** Wrong answer.

**Promise.** Events go one at a time, and keep their order within a transaction.

**Steps.** One transaction publishes 1 and 2. During a slow delivery of 1, the relay's process group gets SIGHUP, as when its terminal closes. A new relay delivers both. The receiver gets 1, 2, 1.

**Repeats.** 2 of 2 runs.

**Control.** With SIGTERM it gets 1, 2. So it does with SIGHUP under `f5844a5e`.

**Cause.** The command now has a process group of its own, so a signal to the relay's group no longer reaches it. The relay kills that group only at SIGTERM and SIGINT. By the code, SIGQUIT and a SIGKILL of the relay's whole group do the same as SIGHUP.
