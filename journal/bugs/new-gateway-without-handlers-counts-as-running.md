---
state: open
kind: delay
---
# A new gateway's service counts as running although no handler has ever come

New in 0.4.0. Found by an independent check that followed the manual.

`amalgam services` showed the store of a new gateway as `running` for over a minute, and exited with 0. It turns `unattended` only after a first poll or call. So handlers that never start go unnoticed until a call times out. Nothing is lost.

It has no test yet.
