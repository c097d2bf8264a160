---
state: fixed
---
# The Go example's client stores the base64 of bytes that are nested in a request

Found by an independent check.

**How it showed.** A `[]byte` within a `batch`, or within a plan's `calls`, was committed as the text of its base64. A nested string lost its invalid UTF-8.

**Cause.** `Fields.encode` converted only the top level of a body.

**Fix.** It converts maps, slices and pointers at any depth. It refuses a struct that does not encode itself, since `encoding/json` would garble its fields in the same way.

**Test.** `TestNestedFieldsKeepTheirBytes`.
