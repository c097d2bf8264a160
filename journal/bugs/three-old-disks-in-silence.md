---
state: fixed
id: G5
---
# Three disks were restored across reboots, and the group opened although the fourth replica could see it

G5.
Found while G5, which an independent review had reported, was being fixed and checked.

## How it showed
The fourth replica is as a rule far ahead of any backup. The three pulled its log and opened, without the commits that it had just missed. At first nobody was told. Then there was an alert, but the group still opened.

## The cause
The gate took any log for sound once everybody had been heard. A committed entry is on a majority, so three replicas that lack one include two bad disks, and nothing but a word rules out a third.

## The fix
A replica without proof that finds at the gate that it lacks a committed entry is *behind*. It writes that down, so that no pull or reboot hides it, and says so until it passes.
Nobody passes by hearing everybody while a majority is behind or lost. They name the hosts, and wait for `fleet vouch --no-disk-was-restored --on N` about one that was merely away, or for the last resort.
Without a bad disk at most a minority can be behind, since such a replica acknowledges nothing. [What the fourth cannot see](three-bad-disks-across-reboots.md) remains.

## What it costs
Two bad disks beside a laggard that has rebooted now wait for the operator, although nothing is lost. With three replicas so does one. A laggard that reboots writes its promises twice more. Answers at the gate and promises gained optional fields.

## Tests
`a_group_does_not_open_on_three_bad_disks_that_the_fourth_is_ahead_of`, and on real processes `a_group_that_may_have_three_old_disks_waits_for_a_word_about_one_or_the_last_resort`.
`two_old_disks_beside_a_laggard_without_proof_wait_for_a_word_about_it` replaces the test of the alert. It demands the wait where that demanded the alert, and as before that nothing is lost.
The audit's `two_restored_beside_a_silent_third` now demands the wait too, and vouches for the laggard alone.
The simulator's judge excuses the new wait only in a group that has had a bad disk or a new member. The first reproducer passes.

## An independent check
`power_losses_and_cuts_alone_never_ask_for_an_operator` tries 120 random histories with sound disks and three to five replicas, and none waits. The simulator's judge took any number of replicas at their word
that they were behind, once one disk was bad. It now believes that of no more sound ones than can miss a commit. The audit's changed scenario has the same faults and judges, by reading.
