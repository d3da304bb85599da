# A forced recovery made a void result final again

**Found by.** An independent tester (a model).

**How it showed.** It held a withdrawn file whose window had expired.

**Cause.** A pushed file was withdrawn again only if it had a live part.

**Fix.** An expired part counts too.

**Test.** `a_recalled_withdrawal_voids_a_result_whose_pushed_file_had_expired` in `crates/input/tests/rules/recovery.rs`.

**Cost.** It needs cluster version 2.
