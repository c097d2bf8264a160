# Other workloads, after the work on speed
The work on hot keys and slow hosts was not to slow anything else. **Readers did get slower, and large writes probably did.** A starved host's tail is a seventh as long.

## Method
Alternating runs on an idle machine of 32 cores, old first, with a new seed for each round. Both builds use thin LTO and 16 codegen units.
Old is `40d2d6b2`. New is `dc819925` in rounds 1 to 3. Workloads that looked worse got rounds 4 to 7 on another machine of that kind, where new is `e6fe3f49`, which [searches without a grace](searching-less.md) again.
The checker passed in every run, and every transaction committed. Cells give the **median**, and then each run in order.

## A starved host
12 hosts run 480 transactions a second for 12 s. One daemon is stopped and continued, so that it [runs for only a share of the time](slow-hosts.md).
Bystanders touch no slow host. Four such clusters ran side by side, each on seven cores. The seeds are 26001 to 26006, and new is `dc819925`.

| share | build | p99, ms | bystanders' p99, ms | depositions | longest closed, ms |
| --- | --- | --- | --- | --- | --- |
| 4.8% | old | **3,839** (4,430; 3,070; 1,089; 3,248; 7,822; 5,562) | **830** (1,676; 848; 316; 512; 3,304; 812) | 6; 3; 1; 2; 4; 5 | 558; 745; 101; 408; 921; 650 |
| | new | **530** (503; 1,510; 416; 553; 532; 528) | **226** (193; 378; 203; 223; 229; 266) | 1; 2; 0; 0; 0; 0 | 171; 447; 0; 0; 0; 0 |
| 7% | old | **351** (318; 844; 383; 277; 454; 294) | **108** (108; 135; 108; 101; 159; 104) | 1; 1; 1; 0; 1; 0 | 143; 280; 255; 0; 81; 0 |
| | new | **299** (292; 789; 337; 243; 306; 246) | **86** (77; 83; 99; 88; 103; 71) | 1; 1; 1; 0; 0; 0 | 125; 280; 154; 0; 0; 0 |

The goals at 4.8%, medians of 1 s and 0.45 s, are met in runs of this length; [longer ones miss](slow-hosts.md). The goals were set against 9.3 s and 4.5 s, so the case is milder on this machine.

## The others
Each is `amalgam bench` for 3 to 6 s, on 8 hosts unless it says otherwise, one at a time. Readers replay the standard mix with every add made a read, and their CPU time includes the cluster's start.

| workload | build | p50, ms | p99, ms | commits per core-second |
| --- | --- | --- | --- | --- |
| Idle: `--rate 100` | old | **4.1** (4.1; 3.5; 4.6; 3.9; 4.2; 4.3; 4.1) | **8** (8; 7; 10; 7; 8; 9; 8) | **156** (148; 159; 130; 164; 160; 143; 156) |
|  | new | **4.4** (4.3; 4.4; 4.5; 3.9; 4.7; 3.9; 4.8) | **9** (9; 9; 8; 7; 10; 7; 11) | **138** (143; 138; 128; 153; 136; 156; 133) |
| The same, `--round-trip-ms 2,4` | old | **16.1** (16.1; 15.1; 16.2) | **32** (32; 38; 29) | **108** (108; 120; 99) |
|  | new | **16.2** (16.2; 15.0; 16.2) | **31** (31; 41; 29) | **107** (107; 112; 101) |
| Readers, 6,000 a second | old | **6.0** (5.6; 6.0; 5.8; 5.9; 6.1; 6.1; 6.6) | **12** (11; 13; 12; 12; 12; 12; 16) | **536** (544; 543; 531; 538; 536; 536; 535) |
|  | new | **6.5** (6.0; 6.8; 6.4; 6.5; 6.6; 6.4; 7.0) | **13** (12; 14; 13; 13; 13; 13; 13) | **539** (549; 524; 539; 544; 529; 540; 532) |
| `--rate 3000 --depth 8` | old | **14.3** (13.9; 12.3; 15.0; 12.5; 14.3; 14.5; 14.4) | **60** (59; 42; 101; 45; 62; 60; 79) | **279** (279; 286; 271; 291; 283; 269; 279) |
|  | new | **14.3** (12.8; 15.6; 16.2; 13.4; 14.3; 12.9; 16.7) | **57** (51; 104; 115; 46; 57; 47; 102) | **281** (284; 271; 268; 286; 281; 286; 274) |
| `--rate 300 --payload-bytes 40000` | old | **25.7** (23.2; 29.7; 56.8; 21.5; 24.8; 35.3; 25.7) | **637** (293; 627; 2,101; 288; 637; 1,021; 1,098) | **57** (60; 57; 49; 59; 54; 48; 57) |
|  | new | **35.4** (29.0; 42.7; 52.8; 28.8; 35.4; 19.3; 37.0) | **1,764** (1,138; 3,635; 2,606; 1,611; 1,764; 271; 2,252) | **55** (56; 50; 49; 55; 51; 62; 55) |
| The same, with disks in memory (rounds 4 to 7) | old | **12.7** (10.0; 12.6; 12.8; 12.8) | **135** (44; 126; 237; 144) | **62** (76; 62; 58; 63) |
|  | new | **13.0** (11.9; 14.0; 10.7; 14.3) | **133** (158; 169; 84; 108) | **61** (63; 59; 63; 59) |
| `--hosts 6 --one-hot-key --rate 500` | old | **5.8** (8.6; 4.5; 6.6; 5.8; 4.9; 8.1; 5.2) | **38** (72; 27; 67; 24; 38; 87; 38) | **204** (173; 224; 191; 211; 217; 182; 204) |
|  | new | **5.8** (5.7; 6.9; 17.2; 5.3; 5.8; 4.8; 22.3) | **39** (34; 36; 105; 42; 39; 34; 85) | **204** (204; 190; 162; 213; 206; 221; 158) |
| The same, `--plans --early-locks --rate 10000` | old | **9.6** (15.2; 8.9; 9.6) | **29** (78; 18; 29) | **1,243** (1,450; 1,243; 1,240) |
|  | new | **10.2** (7.2; 10.2; 11.5) | **28** (28; 24; 29) | **1,299** (1,258; 1,299; 1,302) |
| `--rate 3000` | old | **6.4** (7.1; 6.4; 6.2) | **14** (16; 13; 14) | **337** (327; 338; 337) |
|  | new | **6.1** (6.1; 6.1; 6.6) | **13** (13; 13; 14) | **342** (347; 342; 331) |
| `--rate 6000` | old | **10.6** (12.5; 10.6; 10.5) | **31** (39; 31; 28) | **495** (495; 505; 493) |
|  | new | **10.9** (10.9; 9.3; 12.2) | **29** (28; 29; 36) | **501** (501; 504; 490) |
| `--hosts 12 --rate 1800 --round-trip-ms 2,10` | old | **33.2** (33.6; 33.0; 33.2) | **1,600** (1,600; 1,225; 1,813) | **163** (163; 163; 165) |
|  | new | **31.5** (31.5; 30.9; 32.7) | **1,111** (1,111; 551; 1,518) | **175** (175; 182; 168) |
| `--hosts 40 --services 30 --rate 6000` | old | **20.0** (55.0; 20.0; 19.5) | **576** (3,198; 276; 576) | **221** (199; 227; 221) |
|  | new | **17.8** (17.8; 14.4; 18.5) | **108** (108; 53; 192) | **224** (229; 224; 221) |
| `--hosts 16 --rate 1500 --waits 20000 --cycles 50` | old | **6.3** (6.4; 6.2; 6.2; 5.9; 6.3; 6.4; 6.4) | **28** (27; 23; 28; 23; 63; 58; 46) | **145** (145; 144; 149; 147; 143; 144; 146) |
|  | new | **6.6** (5.9; 6.9; 6.6; 6.2; 7.4; 6.3; 7.8) | **42** (22; 30; 28; 42; 63; 50; 56) | **139** (141; 139; 138; 139; 137; 141; 133) |

| time to break a cycle, in that last workload | p50, ms | p99, ms | longest of all, ms |
| --- | --- | --- | --- |
| old | **11.0** (11.0; 10.8; 10.5; 10.3; 11.3; 11.0; 11.3) | **34** (31; 34; 33; 29; 125; 68; 69) | 354 |
| new | **11.2** (10.3; 11.4; 11.2; 10.9; 12.4; 11.0; 12.8) | **69** (29; 34; 35; 230; 88; 75; 69) | 409 |

In round 1, the old build's driver ran late on 40 hosts.

## What it shows
- **Readers lose about 0.5 ms, or 9%, at p50,** in all seven rounds.
- **Beside 20,000 waits, a commit costs 4% more CPU,** in all seven rounds.
- **Large writes are probably slower.** p50 is worse in five rounds of seven, and p99 in six. Both builds have long tails there, and vary a lot. With disks in memory, p50 is worse in three rounds of four.
- **An idle fleet may use more CPU.** Its commits per core-second are fewer in six rounds of seven, and 12% fewer as a median. The ranges overlap.
- **One plain hot key is unclear.** The medians are close, but the two worst p50s by far are the new build's.
- 12 hosts with delays, and 40 hosts, have a shorter tail in all three rounds.
- Otherwise the ranges overlap. The idle fleet's p50 alone moves between 3.5 and 4.8 ms, and a slow idle run often came with slow large writes, so some of this is the machine's drift.

No run took one change away, so no cause is shown. [Paced links](busy-links.md) are the first suspect for the readers.
