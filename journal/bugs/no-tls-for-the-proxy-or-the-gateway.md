---
state: open
kind: security
---
# The PostgreSQL proxy, its link to the database and the gateway have no TLS

It was never built. Until it is, keep those connections on one machine. It has no test.
