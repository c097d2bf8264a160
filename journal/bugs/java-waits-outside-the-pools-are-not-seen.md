---
state: open
kind: hang
---
# A Java cycle lasts until a deadline if it passes through a resource that is registered unchecked

Known from the manual, and reproduced by its test.

**How it shows.** A member aborts as `timeout`. No answer is wrong.

**Cause.** Only a pool labels its sessions and watches their statements. Of an unknown resource, [nothing can be seen](java-enlisted-resource-is-not-watched.md).

**What was tried.** The waits among one database's enlisted connections were watched for a while. Now [databases take part only through a pool](../java-databases.md), and XA itself tells of no wait. Nor can it be guessed: a thread that waits in an unknown resource looks like one that computes, and only that thread can roll its branch back.

**Way around.** Give the resource a short timeout for its locks.

**Test,** which is expected to fail: `expectedToFailCycleThroughUncheckedResourcesIsBroken`.
