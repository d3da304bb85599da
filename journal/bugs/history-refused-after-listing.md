# A history that was refused in a later pass was blamed on the wrong window

**Found by.** An independent tester (a model).

**How it showed.** By reading. The newest windows of a long file were listed, and an older one had a row too large to store. The refusal named the
present window, and not those that had its rows.

**Cause.** That refusal did not know the file's windows.

**Fix.** It is given them, so `dismiss` treats the listed rows as those of any refused file.

**Test.** `crates/node/tests/node/spool_refusals.rs`: `a_history_whose_newest_rows_were_listed_counts_once_when_it_is_mended`.

**Cost.** Nothing measurable.
