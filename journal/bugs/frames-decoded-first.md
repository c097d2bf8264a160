---
state: fixed
id: S8
---
# A request took 700 MiB to decode before anybody had judged it

S8.
Found by the independent reviews of `7223469`.

## How it showed
A user who might only inspect sent 8 MB of empty changes, and could do so again and again.

## The cause
An empty message takes two bytes in a frame and 88 in memory. The guard saw only what had been decoded, charged nothing for a frame that was malformed, and forgot each user's effort at the end of the turn.

## The fix
The decoder stops after 262,144 steps, whatever the request, and the connection is closed. Its steps are charged to the user even then, and a user who overdraws its share sits out as many turns.

## What it costs
A `Report` of more than some 8,000 changes must be split. Both SDKs send at most 4,096.

## Tests
`a_request_with_very_many_fields_is_not_read_to_its_end`, `one_that_overdraws_its_share_sits_out_as_many_turns` and the fuzzer `protocols::long_lists`.

## An independent check
By reading only: the decoder's early end yields an error, and the steps are charged before that is returned.
