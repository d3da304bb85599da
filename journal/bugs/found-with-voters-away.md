# A founding without the first voters could never be repeated

**Found by.** An independent tester (a model).

**How it showed.** `cluster found` with the first three of twelve boxes away failed, and so did every later one.

**Cause.** A box that was no founder wrote a log whose voters did not include it, and was chosen again and again.

**Fix.** Nothing is written unless most of the first voters answer, and the refusal names them. A first entry that was left by 0.4.0 is dropped on
loading.

**Test.** `a_founding_without_the_first_voters_can_be_repeated_with_them` in `crates/catalog/tests/cluster/forcing.rs`.

**Cost.** Nothing measurable.

**Tried.** Taking the voters from the boxes that answer was weighed: two foundings at once could then both succeed.
