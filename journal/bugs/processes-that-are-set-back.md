---
state: fixed
---
# An owner or a handler that was set back with its machine could be shown a mix

New.
Found in the course of the other fixes. By whom was not recorded.

## How it showed
A transaction aborted, and a writer took its locks. Then its owner's machine was reverted to a snapshot with its memory, from before the abort. The owner went on, and was shown the writer's new value beside an old one. A handler could do the same.

## The cause
Other hosts freed the locks without a new era, on the word that the abort was final or the call over. Nothing was logged with that word, and nothing was asked of the group before the next call.

## The fix
Unless `machines_are_never_set_back`, a host pledges the word that a call is over, a root the word that an abort is final, and everybody each call that rests on any lock. The locks still go at once, so a host without a majority still breaks cycles. Only a plain server that has voted or offered [keeps its own for longer](set-back-host-undoes-an-outside-part.md).
Only their servers' next replies wait, as they do for [orphans](handler-sees-a-mix.md), and after 50 ms an era takes the place of the word. [Refusals](set-back-host-refuses-a-call-that-it-took.md) were pledged later.

[Servers that keep their data elsewhere](set-back-host-undoes-an-outside-part.md) were a bug of their own. An owner that is set back to before it began does its work again. That is a client that sends its request twice, which only a key of the application's can tell.

## What it costs
A force at the caller for every call that follows a reply from a server with locks, and one for each return of a stateless server. After an abort, the replies of the servers that had its locks wait for a force at the root.
In `sim-load --hosts 16 --rate 2400 --seconds 3`, fsyncs for each transaction went from 10.8 to 11.0, packets from 59 to 61, and p50 from 25.0 to 25.4 ms. A workload of calls made one after another pays more.

## Tests
`a_reader_that_is_set_back_with_its_host_is_not_shown_what_followed_its_own_abort` passes unchanged, and `a_handler_that_is_set_back_with_its_host_passes_on_nothing_from_before_its_abort` is new.
`a_quiet_host_takes_a_long_lease_which_every_successor_waits_out` now runs under the setting, since it needs visits that write nothing.

## An independent check
Both stories fail with `could_forget_abort` switched off, and the handler's also without the pledge in `answer_with_abort`. By reading, neither holds back the abort itself, but only the word that a call is over, for which nobody waits more than a second.
The story of leases is unchanged under the setting, and with the defaults fails only at its premise that no batch was written; so it no longer covers the defaults.
