---
state: fixed
---
# The word of a last resort spared a replacement on a full disk from being heard by all

New.
Found by the independent check of [another fix](crash-loop-on-a-full-disk.md).

## How it showed
A host started on a new machine with a full disk while `fleet refound` was waiting for the new members. Its replica then voted although one member had not heard of it. Beside its old copy and one lost disk that can lose a commit. A story showed the vote.

## The cause
Such a start is [put off](crash-loop-on-a-full-disk.md), and its replicas learn only afterwards that they are replacements. The command's word about disks made one current before then. `fleet vouch` was already ignored during that time.

## The fix
This word is ignored too. The command repeats it until the group has a majority.

## Tests
`the_word_of_a_last_resort_does_not_spare_a_replacement_on_a_full_disk_from_being_heard_by_all`.

## An independent check
By reading only: the orders of a reopening, which now carry the operator's word too, are ignored during that time as well.
