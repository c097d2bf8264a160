# A second call to a volatile store fails if that store's host is cut off from the birth host

Found by the audit. Open.

## How it showed
In the audit's `cut_links_make_no_cycle_yield`, a member of a ring ended as `failure` in all five tries, although the links of all its own calls worked.

## The cause
A volatile store cannot start again from records. So before it is called again, its host takes back its earlier vote, by a call straight to the birth host.

## What was tried
Nothing was built. That call could go up the tree in place of the direct link, at a round trip for each level.

## Tests
`a_volatile_store_can_be_called_twice_without_a_link_to_the_birth_host` is expected to fail.
