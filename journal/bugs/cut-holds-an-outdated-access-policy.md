---
state: fixed
---
# A cut held an access policy that had been revoked

Found by an independent check.

## How it showed
The restored hosts let a user in who had been shut out.

## The cause
It had [the operator's old copies](intact-cut-cannot-be-restored.md).

## The fix
A copy is used only for a host that gives no config. It gets [the changes that the others have had](replace-revives-a-revoked-right.md), and the cut says so.

## What it costs
Nothing.

## Tests
`a_right_that_was_revoked_is_not_restored_on_a_host_that_was_down_at_the_cut`.
