---
state: fixed
id: H1
---
# A fleet of six hosts or fewer whose network was full stayed down under its usual load

H1.
Found while H1, which an independent review had reported, was being fixed and checked.

## How it showed
If a small fleet's load took a third of its network or more, a cut of a few seconds could leave it committing next to nothing for as long as the load lasted. Decisions then took up to 6.6 s.

That is from `sim-load --hosts 6 --services 2 --hottest-rate 5 --rate 100 --seconds 41 --packets 7000 --machines-are-never-set-back --fault cut@3s+4s:0-2`. Three and four hosts stayed down too.

## The cause
[A slow start](full-network.md) needed six late peers, and these hosts have five at most. Besides, a peer counts as late after a silence, and each of a few peers sends a steady stream of answers, however old they are.

## The fix
It is the sign in any fleet when the quickest poll of a round takes 200 ms longer than usual. A fleet of 64 hosts or more already had that rule, with 50 ms.
A host without guardians has no polls, so it times a ping to a peer that has just answered a call.

Asking only that all peers be late, where there are fewer than six, was tried first. The six hosts then got to a tenth of their load, and three and four stayed down.

## What it costs
A small fleet on machines so busy that polls take 200 ms in three rounds of eight now has a slow start too. Its owners then wait to begin for some seconds.
Pings and pongs have a new field. With one replica, a busy host sends eight more pings a second.

## Tests
`a_fleet_of_six_whose_network_was_full_gets_back_to_its_load` and `so_do_smaller_fleets_and_those_with_leases_or_without_guardians`. The six hosts are back at their load 5 s after the cut, and their slowest decision takes 1.3 s.

## An independent check
The first reproducer recovers, and so does the same cut with the default settings and twice the packets. A long rush [kept six hosts down](slow-start-grew-between-slow-polls.md), and the new pings [took a far peer for a queue](far-peer-passed-for-a-queue.md); both are fixed.
In 113 tests of real processes on two shared cores, no daemon began a slow start.
