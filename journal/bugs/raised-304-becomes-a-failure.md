# If a Python HTTP client raises for a handler's 304, the transaction aborts as `failure` with no fault, and is retried.

Found by an independent check. Open.

**Kind:** other.

**Promise:** No abort says `failure` without a fault, and a transaction goes on if its handler answers below 400.

**Steps:** A joined endpoint answers 304. The owner uses httpx with a hook that raises, and catches that error. `transact` repeats the work until its patience ends, each time with "its response was lost". urllib gets that abort on its defaults.

**Repeats:** 2 of 2 with httpx, and 4 of 4 with urllib.

**Control:** A client that does not raise gets 304 in one run.

**Cause:** `_response_in` in `clients/python/src/amalgam/_responses.py` looks for the receipt in an exception only from status 400 on.
