---
state: open
kind: delay
note: >
  The reader waits for one fsync on each host that has had no call for 10 s.
---
# A read after an idle time waits for a force, as does a volatile server that is not a store

New.
Found by an independent check.

## How it showed
With the defaults, a transaction that changes nothing waits for fsyncs on every host that it reads. One that read a key on each of two other hosts cost five forces, and none with `machines_are_never_set_back`.

An independent check counted them, since [the saved promises](../../dev/audit/promises.md) say that reads force nothing (P51).

## The cause
It is the price of [pledges](set-back-forgets-what-was-not-logged.md). A reply promises that its locks stand, and a machine that is set back must not forget that. A wrong answer was the worse bug, so that fix stays.

## The fix
A reader's pledge need not outlive a crash of its own host, which ends its locks anyway. So the idea was to keep it in the guardians' memory alone. That is not as safe:

1. A reader locks `x` on host 4. Guardians 5 and 6 note the pledge, and 7 misses it, as one that rests usually does.
2. Host 4 is set back to before the read, guardian 5 reboots, and 6 is slow or cut off.
3. Hosts 4, 5 and 7 are a majority that knows nothing of the lock. A writer changes `x` and `y` in the same era, and the reader is shown the new `y` beside its old `x`.

A story gave just that mix when guardian 5 came back with its log from before the read, which is all that it would have. [The fault model](../../docs/guarantees.md#with-four-replicas) allows any loss of power beside one set-back.

Without a write, those three cannot tell this from a run with no read and no set-back. So any such scheme must have a healthy host give up all its locks and its term whenever it cannot reach two guardians that have kept their memory.
A reboot of one guardian beside a dead one would then cost the ward what a crash does. That was built later, with the commit whose returns are proved from memory: a guardian that restarts is masked until the others have forced an entry, and if they cannot, the host begins a new term.
A reader now forces nothing, except on a host that has had no call for 10 s or has just begun a term, or that has news which is not yet forced.

## What is left
After such a pause each host of a reader forces once. A server that is not a store and votes volatile also costs its host a force. Both were free under `machines_are_never_set_back`, which no longer spares them.

## Tests
`a_stores_vote_takes_no_force`, `a_plain_vote_takes_a_force_only_if_it_has_changed_something`, `a_return_and_a_reader_wait_for_no_disk` and `a_transaction_that_only_read_forces_nothing_unless_its_hosts_were_long_idle`.
`a_transaction_that_only_read_forces_nothing_after_a_pause` and `a_plain_volatile_vote_takes_no_force_on_its_own_host` are expected to fail.
