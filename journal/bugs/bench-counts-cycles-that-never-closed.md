---
state: fixed
---
# `bench` reported cycles "without a victim" that had never closed

Found by an independent check, on twelve overloaded hosts. Nine cycles of ten were reported so. Admission had delayed or refused a member of each, and the tenth was broken in 115 ms.
The 342 such cycles of the run on 400 hosts may have been the same.

**Fix.** A cycle has closed if each member held its first cell, and all waited for their second at one time. The others are counted apart.

**Test.** `a_built_cycle_counts_only_from_when_it_closed`.
