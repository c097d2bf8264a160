# A machine that is set back and then refuses a call can leave an orphan that is shown a mix

New. Open.

## How it showed
A machine is reverted to a snapshot that holds an unread call, which it had since taken and passed on. If it refuses the call this time, as it does when it drains or is overloaded, a handler on another host may see a mix for about a second.
No owner is shown it, and nothing of it commits.

## The cause
A refusal says that the call is over, and is the one such word that is [not pledged](bug-processes-that-are-set-back.md). So the root calls the abort final.

## The fix
A host refuses just when it cannot force, or has too much to force, so pledges of refusals would pile up without bound. An era for each refusal would [feed back in a jam](doomed-readers.md#what-it-costs). Neither was built.
Left to try: say that a refused call is over once a poll has confirmed the host, which writes nothing, and otherwise leave it to an era.

## Tests
`a_host_that_is_set_back_and_refuses_a_call_that_it_took_leaves_no_orphan_to_be_shown_a_mix` is expected to fail.
