# The scrub missed damage in a bundle's header

**Found by.** An independent tester (a model).

**How it showed.** `doctor` was content, and a power cut then lost 53 of 80 files.

**Cause.** Only a start read the header.

**Fix.** A pack counts as damaged unless the header lists it. Repair then gives it a file of its own.

**Test.** `a_scrub_finds_every_pack_that_a_damaged_header_would_cost_at_the_next_start` in `crates/vault/tests/vault/bundles.rs`.

**Cost.** Two small reads for each bundled pack.
