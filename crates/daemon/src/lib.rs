//! Sockets, TLS and the disk thread that drive the core.
