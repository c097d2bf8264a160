---
state: fixed
---
# A few bad bodies take the gateway hundreds of megabytes, and nothing bounds all bodies together

Found by an independent check.

**How it showed.** Eight bodies of 8 MiB had an array where bytes belong. They took 480 MiB, and held another client up for 0.9 s. With 4,096 connections, even sound bodies could take 32 GiB.

**Cause.** For an `untagged` enum, serde copies a value into a tree before it tries the variants.

**Fix.** Bytes and integers have visitors of their own, which refuse at the first bracket. Bodies of over 16 KiB share 128 MiB until their requests are answered. One that finds no room waits in its socket for 5 s, and is then `unavailable`.

**Cost.** Sixteen slow uploads of 8 MiB keep other large bodies out, for 30 s at most.

**Test.** `a_value_of_the_wrong_type_is_refused_at_its_first_byte`, `large_bodies_share_a_bound_and_small_ones_pass_them`.
