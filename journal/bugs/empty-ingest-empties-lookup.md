# A request without files emptied a lookup table

**Found by.** An independent tester (a model), by reading.

**How it showed.** `POST /v1/ingest` with an empty list would load a version without rows.

**Cause.** Nothing checked the list.

**Fix.** It is refused. A file with only a header still empties the table.

**Test.** `crates/node/tests/node/pushes.rs`.

**Cost.** None.
