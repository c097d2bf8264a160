---
state: fixed
---
# A second call to a volatile store fails if that store's host is cut off from the birth host

Found by the audit.

## How it showed
In the audit's `cut_links_make_no_cycle_yield`, a member of a ring ended as `failure` in all five tries, although the links of all its own calls worked.

## The cause
A volatile store cannot start again from records. So before it was called again, its host took back its earlier vote, by a call straight to the birth host.

## The fix
It now has each host on the call's own way confirm that it waits for that call, as a handler's `confirm` does. After that none can forget the call unnoticed, so the earlier vote cannot count.
That takes a call for each level, in place of one. It needs no new message.

## Tests
`a_volatile_store_can_be_called_twice_without_a_link_to_the_birth_host`.
