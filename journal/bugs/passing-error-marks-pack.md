# Packs stayed damaged after a read error had passed

**Found by.** Reading.

**How it showed.** The five packs of an object could not be read for 25 minutes. A minute after they could, the object still counted as exposed.

**Cause.** A mark went only at the daily scrub, or when a repair wrote the pack again. A repair that fails is put off for up to an hour.

**Fix.** A box reads its damaged packs again every 20 s, at the pace of the scrub.

**Test.** `packs_that_could_not_be_read_for_a_while_count_again` in `crates/node/tests/node/upkeep.rs`.

**Cost.** A pack that is really damaged is read again until it is replaced.
