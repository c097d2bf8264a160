---
state: fixed
---
# The gateway rejects a repeat whose request is spelled in base64 where the first was text

Found by an independent check.

**How it showed.** A repeat of `/v1/transact` with `once` got 422, although the order had committed.

**Cause.** The fingerprint was of the calls' JSON.

**Fix.** It is of one spelling: a string wherever the bytes are UTF-8. If that is rejected, the client's own spelling is tried too, since 0.4.0 has saved keys with it.

**Test.** `a_repeat_gets_the_saved_replies_however_it_spells_its_bytes`.
