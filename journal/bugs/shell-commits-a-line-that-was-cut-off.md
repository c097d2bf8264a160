---
state: fixed
---
# At a terminal, the shell committed the first 4,095 bytes of a longer line

Found by an independent check.

**How it showed.** A pasted `call` with a value of 6,000 bytes stored 4,080 of them, and the shell said `committed`.

**Cause.** Linux keeps 4,095 bytes of a terminal's line and its end, and drops the rest without an error.

**Fix.** At a terminal, a line of exactly that length fails, and so holds back its transaction like any other failed line. Scripts have no such limit.

**Cost.** A whole line of exactly 4,095 bytes is refused too.

**Test.** `a_line_that_the_terminal_has_cut_off_is_not_run`.
