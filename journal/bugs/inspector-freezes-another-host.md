---
state: fixed
---
# A flood of questions from an inspector froze the host that they were about

Found by an independent check.

## How it showed
20,000 questions about a host with 3,000 transactions took all of its time and over 2 GB of memory. Other hosts took it for down.

## The cause
The guard left questions to the core, and the core passed each on and answered each at once. A question is a few bytes, and its report takes milliseconds.

## The fix
Each local user has one question under way to each host. A host answers its askers in turns, and rests after each report in proportion to its size, so many inspectors together cannot freeze it either.
Two commands of one user that ask at once now wait for each other, for half a second at most if the host is silent.

## Tests
`a_flood_of_questions_is_not_passed_on_to_the_host_that_they_are_about` and `a_host_rests_between_reports_however_many_it_is_asked_for`.
