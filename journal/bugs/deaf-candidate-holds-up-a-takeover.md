---
state: fixed
---
# A candidate that went deaf kept its guardians from taking over

Found by an independent check, before any release had it.

## How it showed
A restarted ward won its trial, and then stopped hearing its guardians, who still heard it. Its transactions stayed undecided for as long as that one-way cut lasted, although all guardians reached each other.

## The cause
[An earlier fix](slow-guardian-keeps-a-restarted-ward-closed.md) let a candidate keep its term until somebody refused it. A deaf one hears no refusal, and each of its repeated requests makes the voters put off their own campaigns.

## The fix
A candidacy runs out after 2 s again, and a deaf candidate then wins no trial. Each further candidacy lasts twice as long, until somebody leads. So a vote counts in the end, however slow it is.

## Tests
`a_ward_that_goes_deaf_as_a_candidate_keeps_no_guardian_from_taking_over`.
