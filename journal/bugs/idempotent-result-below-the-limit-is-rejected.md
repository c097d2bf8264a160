---
state: fixed
---
# A binary result below the limit is rejected, and Python and Rust misread each other's

Found by an independent check.

**How it showed.** 100 KiB took 294,003 bytes in Python, and the gateway's JSON also grew.

**Cause.** Python saved `repr`, and nothing said which language had saved a result.

**Fix.** The store keeps the encoding. Rust rejects what Python has saved. A result that is too long in the old form is saved as a pickle that can name no code, or as the gateway's replies with their lengths.

**Cost.** An owner from before the upgrade cannot read a result in the new forms.

**Test.** `a_binary_result_below_the_limit_is_kept`, `a_binary_reply_below_the_limit_is_kept_for_its_key`.
