# Two mends of the rules for loads each let a missing file pass

**Found by** an independent tester (a model): `late-row-closes-the-first-gap` and `hourly-file-pays-for-quarter-hours`.

**How it showed.** One late row for a lone file made the windows after that file final and empty. And an unrelated hourly file replaced a withdrawn one of quarter hours.

**Cause.** The first looked like an export that has grown. The second was compared only with the withdrawn rows of the windows that waited.

**Fix.** A file closes no gap from a window in which it has fewer rows than earlier ones. A replacement must have as many windows as the withdrawn file. Comparing all their rows was tried first, and the tester's file had more.

**Test.** The last two of `crates/input/tests/rules/loads.rs`.

**Cost.** Both only make more windows wait, such as the first gap of an export that was loaded twice before it had a second window.
