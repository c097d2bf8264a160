---
state: fixed
---
# A `transactional` endpoint demands a parameter `tx`

Found by an independent check.

**How it showed.** Every request got 422.

**Cause.** The wrapper showed the inner signature.

**Fix.** It hides the first parameter.

**Cost.** None.

**Test.** `a_transactional_function_does_not_show_its_first_parameter`.
