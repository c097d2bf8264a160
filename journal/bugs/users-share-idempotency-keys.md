---
state: fixed
---
# A key that another user has used returns that user's result, and the work is not done

Found by an independent check.

**How it showed.** Two users chose the same key.

**Cause.** A store did not know who asks.

**Fix.** The caller's daemon adds the user to the request, and the store rejects any other user. It does not keep a set of keys for each user: one user with two numbers on two hosts would then run a request twice.

**Cost.** A user whose name `[access]` does not show needs the same number on every host. Results from before the upgrade stay open to all.

**Test.** `a_result_is_given_only_to_the_user_who_saved_it`, `a_client_cannot_ask_for_a_result_in_anothers_name`.
