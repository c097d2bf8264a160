# Fuzzing

Most of what can go wrong lies behind the parser: a message that decodes, and names a live transaction or the present
incarnations, but makes no sense.

| option (reasoned) | trouble |
| --- | --- |
| libFuzzer, guided by coverage | needs a nightly toolchain, so it would not run with the tests; and it would have to guess random ids |
| a generator for each message | a second copy of the protocol, which falls behind |
| **mutate the traffic of a working cluster, field by field, knowing only the wire format** | blind to coverage, and to messages that the cluster never sends |

So `dev/fuzz` runs five hosts in memory with the SDK's store, deadlocks, checkpoints, tokens, moves of guardians, crashes and wiped disks, and a test
checks that it reaches those paths. A round fails on a panic (overflow checks are on), on a hang, on 100,000 inputs within one
instant, or above 64 MiB of memory. The test command tries 20,000 inputs a target; `scripts/fuzz` tries ten million.

| target | also checked | clean inputs | most memory in a round |
| --- | --- | --- | --- |
| frames of both protocols, as bytes | what is accepted reads back the same | 10,000,000 | 1.1 MB |
| senseless requests, in a running host | no host stops, and all come to rest afterwards | 10,004,162 | 0.7 MB |
| senseless peer messages, in a running host | | 10,003,569 | 0.7 MB |
| log segments | a sound log holds only frames that were written | 10,000,000 | 0.6 MB |
| senseless frames with good checksums | 1 in 100 goes on to run in the cluster | 10,000,000 | 1.1 MB |
| ledger images | what is accepted can be applied and saved | 10,000,000 | 0.8 MB |
| the store's redo and checkpoints | no lock is left | 10,000,000 | 0.6 MB |
| a link's handshake, greeting and choice, on real sockets; an input is one act of a peer with a good certificate | a bystander loses nothing, and honest peers link afterwards; it caught 3 of 3 bugs planted there | 10,014,000 | 1.3 MB |
| config and cluster files | every error names a line, or an unreadable file | 10,000,000 | 0.4 MB |

All nine passed ten million fresh inputs again at `4666171` (`FUZZ_SEED=5000000 scripts/fuzz`), in 22 minutes on 8 busy cores.

Tokens, heirs, inspections, rosters, the operator's frames and the access policy came later, with four new targets. These runs
have them all, and followed [three alarms](all-together.md). The last row is of `c3c575b`, and the rest of `e3bae8b` or later.

| target | also checked | clean inputs |
| --- | --- | --- |
| frames, requests, peer messages and ledger images | | 10 million each |
| a token as text | it reads back the same | 10 million |
| the guard, under any requests and answers | nothing is left on any account | 10 million |
| forged decrees | none changes the map | 5 million |
| the map's file, with senseless decrees; config with a policy; links; log segments and frames; the store's records | a host takes the map, and starts with it | 1 million each |

`scripts/fuzz` now builds with full optimisation and keeps the checks. From runs of 50,000 inputs, ten million for all 13 targets take about 110 minutes of one core:
35 for log frames, 17 for the map's file, 13 for forged decrees, 11 for peer messages, and under 10 for each of the rest.

A transaction that is handed over has no owner until somebody takes it. At the end of a round of requests the fuzzer takes only those whose
deadlines may outlast its wait, and the rest must expire. With a host that never lets one expire, the third round fails.

Peers are authenticated and trusted, so a lying one may cause a wrong answer or stop a host with an error. It may not crash it.
Not fuzzed: what a daemon says to the SDK beyond its framing and the store's records, and what it does with an
operator's orders and new certificates.

The first five bugs are in `bugs.md`. None could be reached by a local process or by damage that a checksum sees; all needed a lying
peer or a senseless frame with a good checksum.

**What we got wrong.** Peer messages first passed 4 million inputs, because a copied log travels under a checksum of its own and
every mutation died there. Once the fuzzer repaired that checksum, five of six runs failed within 300,000. And the last two bugs took about
2 million inputs each, so the 20,000 of the test command would never see them again: they have a test of their own.

## Cost
These targets looked for crashes, and so missed [a chain of certificates](bugs/strangers-chain.md), [a report of waits](bugs/report-stops-daemons.md) and
[a list of empty messages](bugs/frames-decoded-first.md) that were merely dear. Now every turn of every host in the cluster, and every frame that is read, has an
allowance of allocations and bytes that grows with its input and with the waits that hosts keep (`cost.rs`). Those counts are the same in every run. Three targets are new:
reports of any shape, the longest lists that fit in a request, and chains of certificates, whose steps are their paths.

The first of those found [that a crowd of quick searches took one turn](bugs/crowd-of-searches.md). A loop that allocates nothing does not show in these counts. The two that are
known have tests of their own, which compare processor time with a control's.
