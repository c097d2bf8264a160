---
state: fixed
id: H20
---
# A wake-up of the Rust SDK's connection could be lost

H20.
Found by the independent reviews of `7223469`.

## How it showed
It was found by reading. A wait that began on another thread could go unreported, or a batch unwritten, until the next notice.

## The cause
A wake-up did nothing during a turn, even if the turn had already looked at what changed.

## The fix
A wake-up during a turn is remembered, and brings another.

## What it costs
One more turn, without a system call, after each turn in which a wait begins.

## Tests
`a_wake_up_during_a_turn_brings_another`.

## An independent check
By reading, the flag is cleared as a turn begins, and is looked at under the same lock as the waker is stored, so no wake-up falls between the two.
