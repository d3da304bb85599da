# Refusals and the audit log named a box by its number

**Found by.** An independent tester (a model).

**How it showed.** With boxes called `n001` and so on, `declare-lost --node n003` was recorded for `n002`, a live box. A refused `submit` named the
same.

**Cause.** The log knows only numbers, and its texts were shown as they were.

**Fix.** A box puts in the names when it shows such a text, so old entries are right too.

**Test.** `refusals_and_the_audit_log_call_boxes_by_their_names` in `crates/xorcast/tests/processes/deployment.rs`, and
`numbers_become_names_except_in_quotes` in `crates/model/src/grid.rs`.

**Cost.** Nothing measurable.

**Tried.** Names in the entries were weighed. They would need new commands, and leave the old entries wrong.
