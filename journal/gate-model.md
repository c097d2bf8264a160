# Models of the gate, commit and deadlock confirmation

The gate had been checked only by a fuzzer with no copying, no racing handshakes and no notion of progress. `dev/models`
explores it in full within small bounds, with stateright, and does the same for commit and for the deadlock confirmation.
Each model can leave out any one rule, and a test demands a counter-example for each. All of it takes 2 minutes of CPU.

## The gate
The rules and runs for [two bad disks](two-bad-disks.md) came later, and have added to some of these counts.

Four replicas, of which one is about to win term 1. Requests stay in flight for ever, replies may reach a later run of
whoever asked, and the faults of a run strike any replica at any moment. *Progress* means that from every reachable state,
whichever replica dies for good, one fair schedule takes the other three to a new commit.

| faults, in order | further elections | progress checked | states |
| --- | --- | --- | --- |
| old disk | 2 | | 2,011,800 |
| two old disks | 1 | | 2,552,498 |
| three old disks | 0 | | 1,179,667 |
| a restart, two old disks | 0 | | 2,878,626 |
| two empty disks at once | 0 | | 61,729 |
| an old copy runs, then an old disk | 0 | | 28,123 |
| old disk; empty disk; old copy | 1 | yes | 66,187; 66,187; 191,416 |
| a restart, then a restart; an old disk; an empty disk | 0 | yes | 43,486; 51,944; 57,245 |
| two old disks | 0 | yes | 26,798 |

In the counter-examples, X is the replica whose disk goes back, and B, C and D are the others. To *pass* is to pass the gate.

| without this rule | the counter-example |
| --- | --- |
| a gate; hearing two | X acknowledges, forgets, and carries on (having heard the one replica that lacks the entry) |
| an earlier incarnation's word is void | X acknowledges, forgets, and passes on the word of C and D. Then C acknowledges, and the leader counts both |
| the copy includes uncommitted entries | the holder has the entry, but does not yet know that it is committed |
| incarnations are unique; and higher than the peers know | X forgets twice, and its second self cannot be told from its first, or looks the older |
| answers restore what X knew of the others | C forgets that X restarted, so its acknowledgement no longer voids X's |
| answers are void too | B notes X's incarnation and forgets it, and X passes on that answer. Only one peer then knows, and X's next self hears the other two |
| the vote is spent | two voters forget, one after the other, and elect a second leader of the same term |
| an empty replica does not answer | two empty ones vouch for each other |
| copy without a leader | the laggard waits for a leader that needs its vote |
| answer while at the gate | two restart, a third dies, and they wait for each other |
| start over when outranked | an unfinished try was noted by one peer, which refuses the next, lower, incarnation for ever. (The daemon stops as "replaced", and starting it again does this) |
| one bad disk at a time | one old disk vouches for another |
| an old copy counts as that one while it runs | a guardian forgets, and passes on the word of the old copy and of the one replica that missed its successor |

### What we had guessed wrong
- **"Without the gate, one old disk loses a commit."** Not with four replicas: two majorities share two members, so no two
  logs diverged in the 15,436 states with one old disk and one election. The gate's job is to restore the third copy before
  the *next* disk forgets. So the model asserts that three replicas hold each commit, which fails much sooner.
- **"Let a peer accept only a strictly higher incarnation."** That livelocks: the new number reaches the peer by gossip
  first, is refused, and is raised again. Hence the random bits.
- **"Voiding answers is unnecessary."** It looked so for 2 million states, while the first leader's entry existed from the
  start. Once the entry could be written later, the 13 steps above appeared.

### What the model missed
It sends whole logs. Reading the code found a bug that needs a *partial* append: a follower acknowledges a prefix of
old-term entries, a pull that was already under way replaces them, and the leader tells it to apply what it believes to
match (`bugs.md`). The model also has no snapshots, no unsynced writes, and rolls a disk back only to its first day. Those are
left to the simulator.

## Commit
A chain of root, middle and leaf; messages that repeat; two restarts; a takeover; answers from any prefix of the log; a decision
that is proposed again; forgetting. 552,533 states, each of which can still be settled without the root. It has one round
of votes, and only recoverable servers. Three of its nine rules were not in the first description of the protocol:

| rule | or else |
| --- | --- |
| a branch that has not promised aborts, even if it hears "committed" | a repeated call starts an orphan, which commits the work a second time |
| a promised branch takes an abort only from the branch that asked for its vote | such an orphan's own abort travels down. (The code prevents it earlier: it refuses repeated calls) |
| force before saying "no doubts" | a restart loses the end, the host is in doubt again, hears "forgotten", and aborts a commit |

### With early forces
*The coordinator log needs the same two rules: a restart holds any logged redo of a trusted birth host in doubt.*

Either subordinate may force at any moment, and a restart takes that for a promise: 769,968 states. Two more rules are needed:

| rule | or else |
| --- | --- |
| a branch that was recovered never votes | it forced after the first call, lost the second, and commits half |
| a call runs once | a repeated call starts an orphan, which forces early, restarts, hears "committed", and commits the work again |

So refusing repeated calls, which had been a second line of defence, is now the only one. It holds across restarts only
because a link ends with its daemon.

## Witnesses
*This model has gone with the witnesses. [The coordinator log's models](coordinator-log-model.md) now cover old copies.*

One transaction reads or writes at an old copy and then reads elsewhere, while a successor passes the gate and a rival
writes both: 2 to 6 replicas, at most 46,324 states. The old copy commits nothing stale, and its successor has what it wrote.
With 2, 3 and 4 replicas alike there is a counter-example if an early force counts as proof for read locks, a witness is
asked before the last lock *on any host* (so the answer cannot ride on the reply), one witness too few is heard, a witness
ignores the successor, or the vote does not wait for the force. Guardians here never forget; that is the gate's model.

## Deadlock confirmation
A ring of three, with waits that end and return, aborts whose locks go later, and detectors' copies of any age: 555,563
states without an innocent victim. There is one as soon as the tables or the roots are not asked, the detector's copy
answers for its table, edges are compared by transaction and not by id, or **any question is asked before the whole cycle has
been seen**. The last forbids overlapping the confirmation with the search.
