---
state: fixed
id: H21
---
# A cycle stood for good if its holders had no branch, and no link, where they were awaited

H21.
Found while H21, which an independent review had reported, was being fixed and checked.

## How it showed
A server that reports its own waits may name a holder that never came to its host. With two such waits in a cycle, and the links from their hosts to the holders' birth hosts cut, no sweep saw the whole cycle, although all its calls got through.

## The cause
A sweep's only detour to a host was by way of the host that had named it, over a link that a call had used. Here there was no such call.

## The fix
A host now says which of its neighbours are *strangers*, to which no call joins it. Each repeat of a question to one also goes by way of another host that has answered, and of another of all hosts, in turn.
So the cycle is found if a fair part of the hosts can pass a letter on. No more can be promised, since its calls may not join its hosts at all.

## What it costs
Two more small letters for each repeat, while such a host is silent.

## Tests
`a_cycle_is_broken_although_its_holders_have_no_branch_and_no_link_where_they_are_awaited`.

## An independent check
By reading only: the new letters carry no testimony, so they can make no false victim. Nothing was found.
