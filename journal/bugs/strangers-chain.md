---
state: fixed
id: S1
---
# One handshake by a stranger stopped a daemon for nine seconds

S1.
Found by the independent reviews of `7223469`.

## How it showed
Anybody who could reach the peers' port sent 60 KB of certificates, with no key of the cluster. The event loop did nothing else for 8 to 10 s.

## The cause
The TLS library searches a chain for a path to an authority before it checks a signature, and parses all of the chain at each step. Certificates of
one name in layers make hundreds of thousands of paths.

## The fix
`links/chains.rs` stands before every verifier: of those who dial, of those who are dialled, of the operator's line and of renewals. It refuses more than five
intermediates, or a certificate of over 2 KB, and passes on at most two of one name. That leaves at most 32 steps. The count alone would have left 326.

## Tests
`a_strangers_long_chain_is_refused_unread_whoever_dials`, and the fuzzer `no_chain_has_many_paths`, which counts steps. The first reproducer now costs the daemon no time that shows.

## An independent check
The first reproducer was run again, and passes. The bound was checked by reading only.
