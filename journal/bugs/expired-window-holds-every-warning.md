# An expired window held every warning

**Found by.** An independent tester (a model).

**How it showed.** `--from` reached a window that had expired, and no key cleared for the forecast's whole lookback.

**Cause.** The window had had rows and had no result, so it was taken to await one.

**Fix.** An expired window never grows, and no backlog is awaited beyond `--stale-after`.

**Test.** `a_box_is_waited_for_only_while_it_delivers_and_never_beyond_the_limit` in `crates/warn/src/backlog.rs`.

**Cost.** The alert needs `--handles-gaps`, and the grid cannot check that word.
