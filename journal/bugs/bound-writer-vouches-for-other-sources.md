# A token that was bound to one source could vouch for all

**Found by.** An independent tester (a model).

**How it showed.** The token for `@north` posted to `/v1/load/vouch`. That cancelled the debt of a file which was withdrawn from `@load`, and the short answer was final.

**Cause.** Each route asked for the token's table and for its source in two calls. This one has no source, so it made only the first.

**Fix.** No route can ask for the table alone. It asks where a write goes, which gives both, or whether the token may speak for the whole table. A bound one may not.

**Test.** `a_token_that_is_bound_to_a_source_speaks_for_no_other` in `crates/node/src/http/auth.rs`.

**Cost.** `load --from --to` needs a token that is bound to no source, even if the table has only one.
