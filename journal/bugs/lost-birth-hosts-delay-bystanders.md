---
state: open
kind: hang
---
# When birth hosts die under load, their callers have waited 4.5 s, and bystanders 3 s

Found by an independent reading of the manual and the journal, where it stood without a file.

## The cause
Not traced. [The final check](../final-check-0.4.0.md) has the run.

## Tests
The audit's `birth_hosts_lost` misses its goals.
