---
state: fixed
---
# A step of the installation ran a program that the Debian package lacks

Found by an independent check, on real processes.

## How it showed
`amalgam freight` said that `amalgam-lab` was missing.

## The cause
The example services had moved to that program.

## The fix
The step checks the policy with `amalgam shell`.

## What it costs
Nothing.

## Tests
`the_manuals_steps_need_no_program_that_the_package_lacks`.
