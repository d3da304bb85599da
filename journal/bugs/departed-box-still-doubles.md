# Rows of a box that had left counted twice if they came another way

**Found by.** An independent tester (a model).

**How it showed.** A file that its spool had split over two windows came again by `ingest` on another box: 1,350 of 900 rows. A mended copy of its
refused file came through another box: 1,780.

**Cause.** The new listing took the old one's place only in its own windows, though a push holds all the rows. The search for mended copies looked at
one box.

**Fix.** Before a copy that comes another way than the first, the new box inherits the departed one's listings, and the rules for one box decide. A
compressed copy is refused, as one from another folder is. A push stands for one pushed twin, not for all. Mended copies go by the rule for refused
files that have listed rows.

**Test.** `crates/catalog/tests/state/departed.rs`. All but its first test failed before.

**Cost.** An inherited file is withdrawn by the name of its new box.

**Tried.** Letting the push replace all the listings would put rows into the wrong window. Leaving them with the old box would need every rule for one
box again, for two.
