# Tests that changed with the fixes to stores, the relay and the gateway

| test | change | why |
| --- | --- | --- |
| `a_large_value_keeps_its_lock` | replaced by `a_taker_sees_the_pieces_of_a_large_value_and_names_those_ahead_of_its_append` | It asserted the exception that caused [two](bugs/snapshot-has-an-append-before-its-reader.md) [bugs](bugs/append-after-a-vetoed-one-is-dropped.md). The new one checks what a taker sees, whom it names, that an ordinary reader waits, and the value after a restart |
