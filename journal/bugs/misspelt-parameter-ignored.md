# A misspelt `window` gave the newest result

**Found by.** Reading.

**How it showed.** `/v1/result/output` ignored the parameter, and served another window's file.

**Cause.** Unknown parameters were dropped.

**Fix.** A request whose optional parameters choose the answer refuses any that it does not know. The others already refuse a misspelt one, as
missing.

**Test.** `a_misspelt_parameter_that_would_choose_the_answer_is_refused` in `crates/xorcast/tests/processes/api.rs`. Before the fix no refusal named
it.

**Cost.** Nothing measurable.
