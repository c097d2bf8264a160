# Tests that changed with the index and the pager

No assertion, limit, workload or seed has changed. Only these helpers have:

| file, in `crates/core/tests` | change | why |
| --- | --- | --- |
| `replicas/world.rs` | A host may be given a thin link. None has one by default | For `thin_links.rs` |
| `replicas/ward.rs` | A record is padded with `resize`, to the same bytes | A format's width ends at 65,535 |
| `replicas/scripted.rs` | `Pulled` has `timing: None` | It is a new field |
| `stories/transfers.rs` | `Plot` can have other segments. Its default is the same | A thin link needs pages of full size |

The unit tests of `news/changes.rs` pass one more argument.

## The second reader
An independent check compared the tests of these commits with 0.4.0's. None is less strict.
