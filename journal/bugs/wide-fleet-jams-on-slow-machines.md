---
state: fixed
---
# After a slow spell, the backlog of the hottest keys can last for tens of seconds

Found on 100 virtual machines. Nothing was lost.

[The runs](../one-force-on-vms.md#a-hundred-machines) show three faults:

1. **A jam outlives its cause.** A cold start, or one machine whose hosts are deposed, makes calls to keys that are only lukewarm wait for seconds. The detectors then send up to 23 messages for each transaction.
2. **A starved machine's owners wait for seconds to begin.** Two such machines of a hundred decide p99.
3. **A starved machine's hosts stayed closed for 50 s**, while all other hosts sent them retries. Retries now leave a closed host alone for a while. It did not recur in three later runs, on other machines, which proves little.

## In the simulator
Admission took a slow and uneven network for a lack of processors. [That is fixed](uneven-network-holds-back-owners.md).

We then looked for a jam that feeds itself. Sixteen hosts got 2,400 transactions a second, and eight of them were paused for 60 ms of every 100, from the third second to the sixth.

| updates a second at the hottest key | p50 before; 2 s after | p99 before; 5 s after; 10 s after | commits a second, in the 5 s after |
| --- | --- | --- | --- |
| 50 | 21 ms; 26 ms | 0.2 s; 6.4 s; 2.4 s | 2,700 to 3,100 |
| 70 | 23 ms; 30 ms | already over 1 s; 7.7 s; 3.3 s | 2,500 to 3,000 |

So the fleet carried its whole load again at once, and more. But near that key's limit its backlog drains only at the rate that the key has to spare, and it decides the p99 meanwhile. At 70 a second the key is past its limit. The later figures are too low, since each run ended 3 s after its load.
Bystanders were late too, by up to 4 s in the fifth second, most likely because their retries share one backlog and one budget with those of the hot key.

On shared cores the jam did feed itself, [through the retries of hot keys](retries-of-hot-keys-kept-a-jam-up.md). That is fixed, and so is [the wait of a starved host's owners](starved-host-holds-back-its-owners.md).

## The fix
A key that is wanted 40 times a second, and can be had 50 times, needs 16 s to make up for four. No order of work changes that, but the order decides who waits. Each hot lock now has [a line](../lines.md), in which fresh work passes the backlog.

That passed the test, and then failed it once hot locks got extra packets: entries for all guardians, and watchers. An independent check showed that those were the cause, and not the pacing of links, which we had suspected.
After a jam most work is a retry, and so counts as contended. Its packets filled the shared cores to just under the lateness at which a host stops spending them. The hottest keys were then held for too long to serve even their fresh work.

So a host spends none while it holds a backlog back, and it does that from half as many refusals. [The figures](../lines.md#extra-packets-beside-a-backlog).

[400 hosts still jam](../four-hundred-hosts.md#what-stands-in-the-way), for two other reasons.

## Tests
`five_seconds_after_a_slow_spell_even_the_hottest_keys_are_prompt_again` and `a_stall_on_a_slow_network_holds_nobody_back_five_seconds_later`.
