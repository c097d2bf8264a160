---
state: fixed
---
# A Python client that follows a handler's redirect makes `transact` retry until its patience ends

Found by an independent check.

**Cause.** The second request had a used token, so the last response had no receipt, and counted as lost.

**Fix.** A receipt in the response's history is a veto that names the redirect.

**Test.** `test_a_followed_redirect_is_vetoed_by_name_and_not_tried_again`.
