# Links between hosts

## Two hosts dial at once
At a start, a ward and its guardian nearly always do. The core aborts whatever depended on a link that it hears is lost,
so crossing dials must not count as a loss. Yet a second connection from a peer that has restarted must replace the first
at once, however alive that looks.

| option (reasoned) | trouble |
| --- | --- |
| keep both connections, one for each direction | acknowledgements cannot ride on answers, so the busiest links send twice the packets |
| the lower host's dial always wins | the loser's handshake can arrive after the winner is up, and then looks like a restart |
| **the lower host chooses, and the higher one's greeting says whether it has restarted or lost anything** | one more round trip on first contact |

The rule is in `daemon/src/links/choice.rs`. Its test plays 200 seeded interleavings over real sockets, and asks for every
message in order, no loss, and one connection at the end.

## After a cut
TCP doubles its pause after each lost retransmission, so after a long cut it may sleep for as long again. Heartbeats on
every link would notice, but cost an idle host 400 packets a round. `TCP_USER_TIMEOUT` costs nothing: the kernel gives up a
link whose data stays unacknowledged, and a peer that is merely slow still acknowledges. A dial is given up by our own
timer after `patience`, since the kernel repeats a SYN only after a second.

We guessed that the timeout counts from the send. Set to 500 ms, it fired after 918 ms: it counts from the first
retransmission. So it is set to `patience` and not to twice that.

## The cost of a handshake
Handshakes run on the event loop, so each delays the commits of its turn. 210 links between 21 hosts, both ends on one
thread, three runs, on a busy machine:

| keys | key exchange | a link, both ends |
| --- | --- | --- |
| P-384 (the default of `rcgen`) | P-384 (the default of `rustls` with `ring`) | 5.2 to 5.4 ms |
| P-256 | P-384 | 1.9 to 2.0 ms |
| Ed25519 | P-384 | 1.8 to 1.9 ms |
| **P-256** | **X25519** | 0.63 to 0.76 ms |

We had assumed that both defaults were the fast curves; only the profile showed otherwise. There is no session resumption:
a peer that dials again has usually restarted and lost its tickets. An idle link holds no buffer of ours, and takes 10 KB
at each end, so 400 take 4 MB.

## How soon traffic resumes
A caller retried every 2 ms across cuts of 0.1 to 3 s, both ways and one way, from either side: 20 cases. The first answer
came 14 to 390 ms after the cut healed, with a median of 92 ms. That is what is left of a doomed dial, plus the core's pause
between pings to a host that is down. A cut that lands in the middle of a handshake can cost up to 2 s (reasoned).
