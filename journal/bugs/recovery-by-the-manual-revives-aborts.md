---
state: fixed
---
# A server that recovers as the Python manual says revives aborted work

Found by an independent check.

**How it showed.** 100 aborted tons were back after a restart.

**Cause.** A scan of the log also gave aborted records.

**Fix.** It leaves them out, in both SDKs.

**Cost.** A server that undoes outside state by such records must `read` them one by one.

**Test.** `recovery_is_shown_no_aborted_record`.
