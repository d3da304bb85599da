# Rows of a refused file could still count beside its copy in three rare ways

**Found by.** Reading.

**How it showed.** A stopped source fed again after its copy had gone through another box, and `dismiss` kept both. A job by hand on a table without
receipts did not wait for rows in doubt. And the upgrade took rows for kept by an operator if only a later window's receipt named their file.

**Cause.** Whether a collector may have moved was judged only by its present standing. Such a job skipped the ledger. The upgrade took "no window
waits for it" for an operator's word.

**Fix.** A move is remembered until the next `dismiss`. Every job looks at rows in doubt. The upgrade asks for a file that was struck off or excused.

**Test.** `crates/catalog/tests/state/mending.rs`: `a_collector_that_was_stopped_may_send_the_copy_through_any_box`,
`a_job_by_hand_waits_for_rows_in_doubt_though_it_needs_no_receipts` and
`refused_rows_of_earlier_rules_are_not_kept_just_because_only_a_later_receipt_names_their_file`. All failed without the fix.

**Cost.** Nothing measurable.
