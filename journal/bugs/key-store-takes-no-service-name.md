---
state: fixed
---
# Python fails with "too many values to unpack" if an idempotency key's store is a service's name

Found by an independent check.

**How it showed.** Calls and snapshots take a service's name. `at="quay"` raised a `ValueError` that named no cause.

**Cause.** A key's store is a host and a server in every SDK, and Python unpacked the string.

**Fix.** The error says to give the service's first host and its server, which reaches it wherever it runs. The manual says so too.

**Test.** `test_a_key_whose_store_is_a_services_name_is_told_to_name_a_host`.
