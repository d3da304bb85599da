# A passing error of the box set a sound file or receipt aside

**Found by.** Reading.

**How it showed.** By reading. A box that had no file descriptor to spare moved a file or a receipt to `refused/`, and its window waited for an
operator.

**Cause.** Every error in reading was blamed on the file.

**Fix.** A want of descriptors or memory, or a timeout, is tried again.

**Test.** `a_box_that_is_short_of_descriptors_refuses_no_file_or_receipt` in `crates/node/tests/node/spool_syncs.rs`.

**Cost.** Nothing measurable.
