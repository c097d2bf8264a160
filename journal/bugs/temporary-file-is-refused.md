---
state: fixed
---
# A large temporary file is refused as a streamed body

Found by an independent check.

**How it showed.** 20 MB from a `NamedTemporaryFile` got `Refused`.

**Cause.** That only wraps a file object.

**Fix.** Whatever can read and seek is a file.

**Cost.** None.

**Test.** `a_temporary_file_has_no_limit`.
