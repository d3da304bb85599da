# Nothing was shown when every collector had stopped

**Found by.** An independent tester (a model).

**How it showed.** After six windows without a receipt, `doctor` said `ok readings`.

**Cause.** A source was shown to owe only windows for which something had come.

**Fix.** The table's calendar is walked from its first receipt.

**Test.** `crates/catalog/tests/state/calendar.rs`: `a_source_is_shown_to_owe_the_windows_for_which_nothing_came`.

**Cost.** Nothing measurable.
