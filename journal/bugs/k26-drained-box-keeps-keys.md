# A drained box still served clients, and had the link's key

**Found by.** An independent tester (a model).

**How it showed.** A drained box was started from an old image, where it could fetch no roster. It answered today's admin token.

**Cause.** A box served on whatever roster it had, and `drain` changed no key.

**Fix.** `drain` replaces the link's key and the certificate authority. The old authority signs the new one, so clients work until they get the new
`api.crt`, and then do not trust the drained box. A box that starts serves its API only once it has reached another box.

**Test.** `a_box_that_reaches_no_other_does_not_serve_on_keys_that_may_be_old` and
`the_certificate_after_a_drain_does_not_fit_the_drained_box_and_the_old_one_fits_the_others` in `crates/xorcast/tests/processes/deployment/changes.rs`.

**Cost.** The first box to start after a power cut answers with 503 until a second runs. A client trusts a drained box's key until it is given the new `api.crt`.

**Tried.** Weighed, and not built. A new authority that the old one has not signed would stop the forecaster at every drain. curl, psql and Python read no list of
revoked keys by default. A key for each box would stay good for its address, and would make the roster several times as long. The chain is a line
with one name throughout, because such links do not count against the path length of 0 that 0.4.0 gave its authority.

**What no fix can remove.** A client that has only the old `api.crt`, and reaches only whoever has the drained box's disk, sees just what it saw from that box before the drain. Word of the
drain must come to it by another way, and the new `api.crt` is that word. A key that expires would only shorten the time, and would stop every client whenever the operator's folder is
not at hand to renew it. So the manual has this among its limits, and `known_issue_a_client_with_the_old_certificate_trusts_a_drained_box` shows it.
