---
state: fixed
id: S4
---
# The keys of several removed hosts could have any log dropped, by way of a host that had missed their removals

S4.
Found while S4, which an independent review had reported, was being fixed and checked.

## How it showed
A host was down while two of its three guardians were removed. Their keys posed as its majority and gave it a forged roster, which it passed on. The replicas of that log were then dropped or set aside.

## The cause
Any host was believed about any roster, and a roster did not say on whose word it had been taken. [The host itself cannot tell](stale-host-believes-removed-keys.md) those keys from true guardians.

## The fix
The forgery now goes no further than that host, which forgets it when it meets a true one.
- Each copy of a roster says how many *shut-outs* were known where it was found committed. No host takes one that claims more than it knows, and one that knew them all would refuse the keys.
- `remove`, `replace` and `rotate` end with a *seal*: a decree with the rosters of that moment. A roster that claims fewer shut-outs, and is not older than the sealed one or the same, is refused and forgotten. A replica that had entered it is set aside and rebuilt.
- A replica that has the seal does not listen to one that lacks it, whose log may be forged too.

To sign only the rosters that found a group anew would not have done: one that moves all seats drops as much.
A seal leaves out a group that has too few sound replicas in reach to show its latest roster, since it might refute a true one. Running `remove` again seals that too, and so it does removals that an earlier build made.

## What it costs
A new kind of decree, which earlier builds cannot read, of about 100 bytes for each group that has changed since the last. The three commands ask all hosts once more, and wait up to 1 s for groups that are changing.
A host that the operator did not reach is not heard in its groups until gossip brings it the seal, about half a second later. Rosters and the replicas' messages gained an optional field each.

## Tests
`a_host_that_missed_the_removal_of_two_of_its_guardians_does_not_believe_their_keys` sends the forgery, then passes the seals on to the host, which is still alone, and demands the true roster from it. It must pass them on itself, since `fleet show` gives nobody a decree that only the directory has, and ignores the rosters of a host that lacks one.
Also `what_removed_keys_have_told_a_stale_host_costs_no_log_its_replicas`, and the stories in `seals`. The first reproducer passes.

## An independent check
A story of a move that races with a seal had [a true roster refuted](true-roster-refuted-by-a-seal.md), which is fixed. Clusters that two earlier builds had made, with a removal, a rotation, a reopening and moves, were upgraded on real processes.
They were then sealed by `remove`, `rotate` and `replace`, and restarted. No host forgot a roster, and every deposit was there.
