---
state: fixed
---
# The loss of one failure domain could block a census

New. Fixed before any release.
Found by an independent reading of the bounded census.

## How it showed
Of 64 hosts in four failure domains, one domain was down. A machine in another rebooted, and stayed closed, although three quarters of the fleet and of its group were up.
That could happen to 6 of 64 groups, 9 of 100, and 12 of 240.

## The cause
A census needs seven of a panel of twelve: the group's first members, and others by lot. The lot ignored domains, and so sometimes put six of the twelve into one.

## The fix
A domain gets at most four places, unless the others have too few hosts. Taking the domains in turn was rejected, since a small domain would then be on every panel.

## Tests
`any_machine_may_reboot_while_one_of_four_failure_domains_is_down`.
