# The PostgreSQL port took a withdrawn token

**Found by.** An independent tester (a model).

**How it showed.** A box that had started alone refused it over HTTP only.

**Cause.** The check was a layer of the HTTP server.

**Fix.** It is part of admitting a token.

**Test.** `a_box_that_has_reached_no_other_lets_nobody_in_on_its_postgres_port` in `crates/xorcast/tests/processes/deployment/returns.rs`.

**Cost.** None.
