# A mistake in a host's config lets a second daemon take its socket, so committed data reads as absent

Found by an independent check. Open.

**Kind** wrong answer.

**Promise** A daemon with another config refuses to start at a host's socket until the first config is gone or names another socket.

**Steps** A second cluster's config names a host's socket, and is refused. The operator mistypes a key in the true host's config, and stops its daemon for a restart. The second daemon's next try, as by a supervisor, succeeds. With the config mended, the true daemon is refused. The restarted store reaches the wrong cluster: 100 was committed, and 0 is read with no error.

**Repeated** 2 of 2 runs.

**Control** Down just as long with no mistake, the host keeps its socket, and 100 is read.

**Cause** `claim` in `sessions/claim.rs` takes any error of `HostConfig::load` for a config that is gone, and overwrites `socket.lock`. That load also needs the cluster file and the authority to be readable. Only a config that does not exist should free the path.
