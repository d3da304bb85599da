# A wrong key took over a backup's place

**Found by.** An independent tester (a model).

**How it showed.** A backup with the wrong key advised removing `latest`. After that it wrote into the place, and the right key was refused.

**Cause.** Only `latest` showed a place's key, and `key-check` was written anew with it.

**Fix.** A backup goes by `key-check` before it writes anything, and writes that file first, in a plain place too. Only where it is missing or damaged does `latest` decide. The advice is gone.

**Test.** `a_place_keeps_its_key_whichever_one_file_is_missing_or_damaged` in `crates/backup/src/encryption.rs`.

**Cost.** One more read for each backup. A first backup that fails has fixed the place's key all the same.
