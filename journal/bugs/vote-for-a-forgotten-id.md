---
state: fixed
---
# A vote waited for ever for an id that its birth host had forgotten

New.
Found by the simulator, in one of 6,000 seeds with a revert, before the commit with one force was released.

## How it showed
A store kept its locks, and its host asked for the outcome once a second. The birth host was well, and always answered "undecided".

## The cause
A call leaves before its record reaches any guardian. The birth host's machine was reverted in that moment, to before it gave out the id, so nothing showed that it had been.
The callee had voted with its return, and so could not end alone. To the birth host the id lay in the future, until some other owner there began enough transactions.

## The fix
A birth host that is asked about an id which it has yet to give out sends the asker a `Cancel`. A host with such a branch then objects, and the birth host passes the id over and forces its abort.
To pass over every id that is asked about would be simpler, but any process may ask about any id.

## Tests
`a_vote_ends_although_its_birth_host_has_forgotten_the_id_and_stays_idle`, and the planted bug `unissued-id-stays-undecided`.
