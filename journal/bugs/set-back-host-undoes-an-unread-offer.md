---
state: fixed
---
# A machine that was set back could have a server undo a vote that it had offered and prepared elsewhere

New.
Found by the independent check of [another fix](set-back-host-undoes-an-outside-part.md).

## How it showed
A server of one's own that prepared on another machine and *offered* its vote could be told "aborted" of a commit, if its machine was reverted to a snapshot from between that prepare and its host's reading of the reply. It then undid its part.

## The cause
[An abort was pledged](set-back-host-undoes-an-outside-part.md) only for servers that the host knew to have voted. One whose offer was still on its way counted as working, and heard at once.

## The fix
A plain two-phase server hears of an abort only once that is pledged, unless it has attached with `prepares_when_asked`. So a client that says nothing is safe, as all earlier ones are. The stores and the PostgreSQL service say it,
and a server of one's own can, by `PREPARES_WHEN_ASKED` in Rust and by an argument of `serve` and `door` in Python.

To ignore the offers of a server that has not declared them would not do. It has prepared all the same, is asked, and commits in one history, while the other still tells it to undo.

## What it costs
One optional field in `Attach`. A plain server that does not set it keeps its locks for one more force after each abort, a deadlock's too, and for as long as neither its own group nor the birth group answers.
Its next calls wait behind that end. Its handlers may hear that their own calls have aborted before they are stopped.

## Tests
`a_host_that_was_set_back_has_no_server_undo_an_offer_that_was_on_its_way` passes unchanged. Its server says nothing, while the stories' other servers now set the field, and so hear of aborts when they did.
New are `only_a_server_that_prepares_when_asked_hears_of_an_abort_before_that_is_pledged`, `no_call_overtakes_an_abort_that_waits_for_its_pledge`, and with real processes `an_abort_costs_a_force_unless_the_server_prepares_only_when_asked` and its twin in Python.

## An independent check
Its story fails without the fix. New stories found two hangs that it had brought, [of all a host's calls](unpledged-abort-held-up-all-calls.md) and [of those who wait for the locks](waiters-hung-behind-an-unpledged-abort.md), and both are fixed.
By reading, a handler that hears late is shown no mix, since a writer's vote there takes a later force. Every server of the SDKs and the examples that sets the field may, and the two of the guides are safe without it.
