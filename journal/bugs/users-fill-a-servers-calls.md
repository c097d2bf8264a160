---
state: fixed
---
# Several users together could fill the 256 MiB of calls that one server has yet to answer

Found by reading, and then played in a test.

## How it showed
Eight users kept their share of calls waiting at one server. Every other user's call to it then aborted as `overload`.

## The cause
That room went to whoever came first.

## The fix
A user may always have 256 KiB of calls at a server, which is about 20 small ones. A user is a birth host and a uid. A share of what is left was weighed too, but enough users bring any such share to nothing.

## What it costs
A full server may hold 256 KiB more for each user, and each call updates one more hash map. Larger calls are still refused while it is full.

## Tests
`users_who_fill_a_server_together_keep_no_other_user_out`.
