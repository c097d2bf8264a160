---
state: fixed
id: H13
---
# A long log used up the open files

H13.
Found by the independent reviews of `7223469`.

## How it showed
With a limit of 256, daemons stopped at about 122 segments, and again after every start.

## The cause
Each thread kept a handle for each file until the file was removed.

## The fix
A handle lasts for one read, or from a write to its sync.

## What it costs
An `open` for each read, and for each force where there is no io_uring.

## Tests
`a_long_log_keeps_no_files_open`. The first reproducer passes.

## An independent check
The first reproducer passes. By reading, a handle lasts from each write to its sync.
