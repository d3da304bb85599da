# A pushed file counted twice when its box came back under the old name

**Found by.** An independent tester (a model).

**How it showed.** The box was revoked, and its file was pushed to another. Pushed again to the replacement, it gave 200 of 100 rows.

**Cause.** The first box's record had no listing left, so the file was listed anew beside the heir's.

**Fix.** A box that lists a file which had passed to an heir takes it back. If a third box has had those bytes too, an operator decides.

**Test.** `crates/catalog/tests/state/departed.rs`: `a_box_that_returns_takes_its_pushed_file_back_from_the_heir`.

**Cost.** None.
