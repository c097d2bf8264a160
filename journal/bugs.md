# Bugs, and what found them

| what was wrong | what found it | the fix |
| --- | --- | --- |
