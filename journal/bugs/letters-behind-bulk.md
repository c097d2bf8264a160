---
state: fixed
id: H12
---
# A bulk transfer on a slow link made cycles late

H12.
Found by the independent reviews of `7223469`.

## How it showed
With 24 calls of 1 MiB outstanding on a link of 100 Mbit/s, a cycle between its two hosts stood for 9 s.

## The cause
The detectors' letters waited in the link's queue behind all calls, once for each round trip of a search and a confirmation.

## The fix
They have a queue of their own, which goes first and has a window three times as wide (`links/queue.rs`). So a sweep's large answers still cannot crowd out pings,
and letters keep their order, on which a sweep relies. The victim's abort must follow its calls, so its locks on the far host go only when the link's queue has been sent.

## Tests
`a_detectors_letter_passes_a_bulk_transfer` and `a_flood_of_letters_goes_first_and_in_order_but_leaves_room_for_pings`. The first reproducer now sees the cycle broken in 0.39 s.

## An independent check
By reading only: letters keep their order among themselves, and neither queue can stay shut once receipts arrive.
