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
TCP doubles its pause after each lost retransmission, so after a long cut it may sleep for as long again. But a virtual
machine that stalls for half a second looks just like a short cut, and should not cost its links.

To measure the first, a caller retried every 2 ms across cuts of 0.1 to 3 s, both ways and one way, from either side.

| option | first answer after the cut heals (20 cases) | a stall of 500 ms |
| --- | --- | --- |
| heartbeats on every link | not built: 400 packets a round from an idle host | |
| `TCP_USER_TIMEOUT` at 250 ms (our first version) | 14 to 390 ms, median 92 | breaks the busy links; seen on real machines |
| the same at 2 s | up to 800 ms more (reasoned from the backoff) | survived |
| **at 2 s, and a second dial beside a link that is stuck** | 9 to 402 ms, median 145 | survived, unless packets were really lost |

A link is *stuck* while the kernel reports two unanswered retransmissions, which a slow or paused peer never causes. The table was measured with [one](bugs/one-late-packet-broke-a-link.md). We look
only when we send, and at most every 100 ms, so it needs no timer. The new connection replaces the link only if it finishes
its handshake while that is still stuck. The time that remains is what is left of a doomed dial, which our own timer ends
because the kernel repeats a SYN only after a second, plus the core's pause between pings. A cut that lands in the middle of
a handshake can cost up to 2 s (reasoned).

We had guessed that `TCP_USER_TIMEOUT` counts from the send. Set to 500 ms, it fired after 918 ms: it counts from the first
retransmission.

**A host that was itself cut off** took 235 to 480 ms to commit again, since it needs several peers and so waits for the unluckiest dial. Now the first
dial to get through has all that had timed out made again (`reunion.rs`), and in a log seven links then came up within 3 ms. We expected that to be enough, and it
changed nothing: 223 to 489 ms, in three alternating runs of `amalgam takeover --victims 2 --only cut`. The ward's retries to its guardians had backed off
to 400 ms meanwhile. So a replica that was down is now polled as soon as it is heard. With both, 6 hosts on a busy machine took 71 to 166 ms,
against 252 to 304 with neither. That is one run of four cuts each; it was not repeated at 40 hosts, nor with the second change alone.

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

## Segments larger than the window
Runs of over two minutes on 16 VMs ended 200 to 3,459 tries of two million as `failure`, with no fault. They came in one burst, on one link. Its socket had data to send, nothing in
flight, and a persist timer. The network's packets were 60 KB, so a segment was 56,832 bytes, and the peer's window was 51,200, since it had only ever seen small messages.
Linux then holds a full segment back until the timer fires. A link now asks for segments of at most 8,960 bytes. Larger buffers would also do, but cost memory on each of a thousand links.
