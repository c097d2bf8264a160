---
state: fixed
id: L16
---
# In the freight example, uploading "manifest 2" replaced the file "manifest"

L16.
Found by the independent reviews of `7223469`.

## How it showed
The upload removed the other file, and filled it with its own content.

## The cause
Requests are lines of words. The name went into one unchecked, and `remove` ignored what followed its first word.

## The fix
Every function of the example that puts a name into a line rejects one that is empty or holds white space. The file server rejects such a name too, and extra words after `remove` or `pieces`.

## Tests
`an_upload_leaves_other_files_alone`, which is the first reproducer with more names.

## An independent check
The first reproducer was run again, and passes. The fix was otherwise checked by reading.
