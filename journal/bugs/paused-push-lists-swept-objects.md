# A paused second push could list swept objects in place of a file

**Found by.** Reading.

**How it showed.** A delivery whose objects no box had replaced a listing that had only lost two packs. The sweep would then have taken the last
copies.

**Cause.** A second push reuses the objects that it finds listed. They can move and be swept while it is paused, and were checked only after they had
replaced the others.

**Fix.** They are confirmed before they replace anything.

**Test.** `objects_that_were_swept_do_not_take_the_place_of_a_file_that_is_only_short` in `crates/node/tests/node/upkeep/slow_files.rs`. Without the
fix the listing changed.

**Cost.** One round trip, for a file whose earlier copy is short.
