# If a Python HTTP client raises for its status, a cache's 404 passes for the handler's answer, and the transaction commits.

Found by an independent check. Open.

**Kind:** wrong answer.

**Promise:** A read sees every acknowledged commit. The manual says that a transaction is vetoed if no handler ran, yet the response is 404 or 410.

**Steps:** A cache or proxy answers 404 by itself. The owner uses aiohttp with `raise_for_status=True`, or httpx with a hook that raises. It takes the error for "no such thing", writes to a store, and commits.

**Repeats:** 3 of 3, with each client.

**Control:** The same clients without raising are vetoed.

**Cause:** `_response_in` in `clients/python/src/amalgam/_responses.py` raises any error whose response has no receipt, as if the request had got nowhere. So `receipt_of` never applies its rule for 404 and 410. By reading, it also does so for a status below 400, such as a redirect, with or without a receipt.
