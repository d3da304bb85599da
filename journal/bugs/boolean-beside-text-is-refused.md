# `solar = 'true'` was refused

**Found by.** An independent tester (a model).

**How it showed.** So was a parameter without a type, as some drivers send `true`.

**Cause.** DataFusion compares no text with a BOOLEAN.

**Fix.** Text in quotes is cast to BOOLEAN beside one, in a comparison or a list.

**Test.** `text_in_quotes_is_read_as_the_boolean_beside_it` in `crates/query/tests/zones.rs`.

**Cost.** None.
