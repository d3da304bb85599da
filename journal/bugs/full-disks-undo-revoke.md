# A revocation on full disks was undone by the next power cut

**Found by.** An independent tester (a model).

**How it showed.** The stolen box ran again and the old admin token held, although room had been made in between.

**Cause.** A roster that could not be saved was never tried again.

**Fix.** A box keeps a spare file whose room the next roster takes, and tries a failed save again every second.

**Test.** `a_roster_that_could_not_be_saved_is_saved_once_it_can_be` in `crates/xorcast/tests/processes/deployment/changes.rs`. It does not fill a
disk.

**Cost.** 64 KiB and the size of a roster, on each disk.
