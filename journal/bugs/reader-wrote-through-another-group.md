---
state: fixed
---
# A member of a group of readers could write, if it was also in a group of callers

With `callers = ["@staff"]` and `readers = ["@interns"]`, a user of both groups should only read. It wrote if `interns` was its primary group, which a group's entry does not show, or if it came after that entry's first 255 names.
Found by an independent check with real users. By reading, the same held while the user directory had not answered for a name among `readers`, also for `access.readers`.

The cause was one incomplete list of members, which is safe for giving a right and not for taking one away. Each known member of a group of callers is now tested against the whole group of readers, and a reader that could not be looked up may be anybody.
Local users also count for their primary group, and a user that merely has a group's name no longer does. The tests are in `crates/daemon/src/config/access.rs`.
