---
state: fixed
---
# A failed `joined` block passes for a 200 if the response carries its error

Found by an independent check. An inner layer changed 409 to 200, and the owner committed its half.

**Cause.** `JoinLayer` took an `Error` among the extensions for the whole verdict, and checked the block only without one. The call counted as rejected, and the 200 went out.

**Fix.** A status of success is sent only if the block has succeeded and no error is attached. The caller also [compares the status with the ending](../true-endings.md).

**Test.** `no_layer_can_change_how_a_call_has_ended`.
