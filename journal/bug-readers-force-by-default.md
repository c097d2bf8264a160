# A transaction that only reads forces the log, unless machines are never set back

New. Open.

## How it showed
With the defaults, a transaction that changes nothing waits for fsyncs on every host that it reads. One that read a key on each of two other hosts cost five forces, and none with `machines_are_never_set_back`.

An independent check counted them, since [the saved promises](../docs/promises.md) say that reads force nothing (P51).

## The cause
It is the price of [pledges](bug-set-back-forgets-what-was-not-logged.md). A reply promises that its locks stand, and a machine that is set back must not forget that. A wrong answer was the worse bug, so that fix stays.

## The fix
None has been tried. A reader's pledge need not outlive a crash, which ends its locks anyway, so the guardians' memory might hold it instead of their disks. A guardian that restarts would then have to count as having forgotten it.

## Tests
`a_reader_forces_nothing_with_the_defaults_too` is expected to fail, and so is the audit's `forces_are_counted`.
