---
state: fixed
---
# A second Java process gave up on a resource's name after 30 s

Found before the release. Every other server waits and takes over, but Java's `dataSource` and `registerUnchecked` had a time limit around that wait.

The limit is gone. An interrupt or `Amalgam.close` ends the wait, and a name that the same `Amalgam` has is refused at once. `DeployTest` tests it.
