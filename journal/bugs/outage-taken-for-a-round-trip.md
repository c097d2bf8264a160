---
state: fixed
id: H1
---
# After an outage, one lost request for a voucher could stop a host for over 5 s

H1.
Found while H1, which an independent review had reported, was being fixed and checked.

## How it showed
48 real daemons on a narrow network were all cut off from each other for 4 s. Some seconds after it had healed and become calm, two or three hosts still handed out no reply at all, until some transaction there timed out.
From outside, a lost owner's lock seemed to stay for 5 to 9 s. That was new since 094eee6.

## The cause
A ping that is answered when an outage ends has taken as long as the outage. Dozens of those taught a host that answers take up to 10 s, and it repeated a request for a voucher only after twice that.
Since a host must [clear each era](handler-sees-a-mix.md), all its replies waited for that one request. The gossip of a stalled host was put off in the same way, by sixteen times as long.

## The fix
No answer is expected to take over 500 ms. The other waits that follow this estimate had bounds of their own.

## Tests
`a_lost_request_for_a_voucher_is_soon_repeated_also_after_long_outages`. With `machines_are_never_set_back`, the first reproducer showed such a lock in three runs of three before the fix, and in none after it.

## An independent check
By reading, the bound lies above the least time that a full network sets, so the two cannot conflict. Its tests were run again and pass. Nothing else was tried.
