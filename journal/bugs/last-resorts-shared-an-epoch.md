---
state: fixed
---
# Two last resorts from different survivors had the same epoch

New.

Found by an independent tester of the operator's tools, as a suspicion, and confirmed by its fixer in a story and on real processes.

## How it showed
A survivor founded a log anew and fell silent before anybody else had heard of it. `fleet refound` was run again, and chose another. When the first returned it kept its own roster and its own
log, since neither roster was later than the other. No commit was lost in the story, but one epoch had two logs. By reading, a first survivor from a later epoch would even have overruled the second, with all that was committed there.

## The cause
The new epoch was the survivor's own and a thousand, so it did not depend on which try came later.

## The fix
The command first adds a decree that changes nothing, a bid for the ward's id, which is taken. The new epoch is at least a million for each decree that the survivor knows. The decree is in the
operator's directory and on every host that answers, so a later try has a later epoch, and the first survivor sets its copy aside when it returns.

## What it costs
A decree for each try, also if the survivor then refuses, and epochs in the millions. No format changes. Two operators who reach no host in common, and share no directory, are still not ordered:
the last resort wants the hosts that it leaves out to be gone for good.

## Tests
`a_last_resort_that_is_repeated_from_another_survivor_overrules_the_first` and `the_later_of_two_last_resorts_has_the_later_epoch`.

## An independent check
Only by reading. Each try adds a decree before its order, and the order carries the map, so an operator who has met an earlier try's decree gets a later epoch. The bid names an id that is taken, so it changes neither the next id nor a seal. No gap was found.

Another tester ran it twice on real processes, with two last resorts that reached no host in common. The later one counted, and the first one's copies were set aside, also where it had confirmed a commit.
With its epoch in the millions the log then went through a rotation, a move, a reopening and a lost disk, and kept every later commit.
