---
state: fixed
---
# `tx.request` keeps only the last value of a repeated header

Found by an independent check.

**How it showed.** Of three tags one arrived, and committed.

**Cause.** The headers were copied into a `dict`.

**Fix.** Repeated names stay pairs, or keep the client's own type.

**Cost.** None.

**Test.** `a_repeated_header_keeps_all_its_values`.
