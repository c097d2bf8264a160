# A ward that is lost just as it replaces a dead guardian leaves its transactions undecided

H21. Open.

## How it showed
If a ward dies between committing the move of a dead guardian's seat and announcing it, three of the new four replicas run and decide nothing. That lasts until the ward or the dead guardian is back, or an operator reopens the log.

## The cause
The two guardians that stay cannot tell this from a handover that was never committed, in which they are two of four.

## The fix
No fix has been tried. [Two were weighed](changing-members.md#a-roster-that-nobody-else-knows), and either would end the wait only for a loss within that one message's delay.

## Tests
`a_handover_that_was_never_announced_delays_no_decision` is expected to fail.
