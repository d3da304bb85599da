# A revoked token still dropped a table

**Found by.** An independent tester (a model). Also found as `k26-missed-box-keeps-keys`.

**How it showed.** A request whose body came 40 s after `cluster revoke` was carried out. So was one that waited for the log on a box that was cut
off.

**Cause.** The token was checked once, when the headers came.

**Fix.** A request, its download and a PostgreSQL session all end when their token is withdrawn.

**Test.** `requests::a_request_ends_with_its_token`.

**Cost.** Nothing measurable.
