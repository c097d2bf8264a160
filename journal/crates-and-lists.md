# Crates that the compiler keeps apart, and lists that nobody edits

## The problem
Between 0.2.0 and 0.3.0 the product gained 45,318 lines and lost 5,213. A reading of the result found two things that slowed every change.

- `replica` and `ledger`, 15,000 lines, shared a crate with the transactions, so nothing stopped them from reaching into `txn`. The daemon held the operator's 4,831 lines, and never called them.
- The index of bugs was edited in 49 of 358 commits, and the README's list of them in 27. They caused most conflicts, and the list was 78% of the README.

## The crates
`crates/replica` now holds the replicas and the ledger, and `crates/fleet` the operator's side. The replicas turned out to need nothing of `txn`: only `Ledgers` had to move down, out of `backup`.

| option | why, or why not |
| --- | --- |
| A third crate below, for `Config` and `Outbox` | It would have no job but to be shared |
| **`Config` and `Outbox` in `replica`** | Chosen. The price is that the detector's sink lives there too, since Rust lets only a type's own crate implement another crate's trait for it |
| Make the root of the crate the module `replica` | Every import in 70 files would change, while others were editing them |

The operator uses about seventy items of the daemon that were private: certificates, decrees and the format of backups. They are public now. A crate for just those would be the next step, if the daemon's interface ever matters to others.

## The lists
Each bug's file begins with its state, and its kind while it is open. `scripts/list-bugs` writes the index, the known issues and the end of the README, and `scripts/test` fails if one is stale.
Within a kind, bugs are now in the order of their files' names, and no longer worst first. A rank in each header would bring the shared edits back.
