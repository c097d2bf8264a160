---
state: fixed
---
# A comment in a shell script hides the line after U+2028

Found by an independent check.

**How it showed.** That line was skipped in silence.

**Cause.** Only LF ended a line.

**Fix.** A line with any other of Unicode's line breaks is refused, as one with a lone CR is.

**Cost.** A request cannot hold one.

**Test.** `the_shell_names_a_line_that_it_cannot_read_and_runs_none_of_it`.
