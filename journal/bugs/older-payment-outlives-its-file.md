# A replacement that 0.8.0 took went on paying once it was withdrawn

**Found by.** Reading.

**How it showed.** A file replaced one of two windows, and had rows of only the first. After the upgrade it was withdrawn, and the second window stayed final. And a `--replaces NAME` that was repeated after 1,024 others paid a later debt of that name.

**Cause.** Cluster version 3 notes which debts were paid, but neither by which files nor for which times. And only the last 1,024 are kept.

**Fix.** When a file from before the upgrade is withdrawn, its debt takes in the kept windows of every file that its source replaced before the upgrade. One `--replaces` pays for all. Once the list is full, files that have paid before can pay an unlisted name only by its digest.

**Test.** `a_replacement_from_before_version_4_pays_no_longer_once_it_is_withdrawn`, and the next, in `crates/input/tests/rules/loads.rs`.

**Cost.** More windows than need be may wait for that replacement.

**Weighed.** Taking only the debts that overlap the file misses the likeliest case, an export of the wrong day. Taking only those from before it misses a file that was loaded first and named as a replacement later.
