# Tests that changed with the fixes to joined calls and parallel work

| test | the change | why |
| --- | --- | --- |
| Four in `test_blocks.py`, and `an_http_service_without_the_middleware_is_sent_no_work` | They expect the handshake at the reserved path. The Rust test's request has a query | They asserted the URL that made [a callee work for the handshake](bugs/callee-works-for-the-handshake.md) |
