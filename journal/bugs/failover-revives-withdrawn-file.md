# Open: a withdrawn file counts if another box sends it before the first has left

**Found by.** An independent tester (a model).

**How it showed.** A file was withdrawn from box A, whose collector then sent its outbox through B. After A was revoked, the final result still had
that file.

**Cause.** A departure looks only for copies of files that are listed.

**Fix.** None yet. It was found too late to be tried.

**Test.** `crates/catalog/tests/state/departed.rs`: `known_issue_a_withdrawn_file_counts_if_another_box_sends_it_before_the_first_has_left`.

**Cost.** None.
