# Bugs, and what found them

| what was wrong | what found it | the fix |
| --- | --- | --- |
| `amalgam down` could return while the process that owned the cluster was still ending | the test of `up` and `down`, on a busy machine | its lock is released only by its exit |
