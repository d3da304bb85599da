# On a grid made by 0.4.0, the first drain stopped some clients

**Found by.** An independent tester (a model).

**How it showed.** With the `api.crt` that 0.4.0 had made, wget said "not trusted" after a drain.

**Cause.** 0.4.0 gave its authority a path length of 0. The link to its successor is self-issued and should not count, but GnuTLS counts it.

**Fix.** On such a grid the first authority goes on signing for the boxes, and the new one vouches for it, with a name constraint that excludes every
drained address. Each certificate whose key a drained box has had names that box's address. So old clients see no link, and new ones refuse the
drained box. If such an address is to be used again, `apply` first asks for the operator's word that the clients have been updated.

**Test.** `drains_put_no_link_below_an_authority_that_allows_none` in `crates/xorcast/tests/processes/deployment/changes.rs`. Before the fix the box
was not signed for directly. By hand, wget, curl, Python, Go and Java went on through three drains with each of the four files, and all five refused
the drained box with the newest.

**Cost.** `authority.toml` has version 3. A box that 0.4.0 drained may hold a certificate without any excluded address, and is shut out by `rotate`.

**Tried.** No rule can make a client distrust the drained key before it gets the new file. Its verdict depends only on its own file and the chain that
it is shown, and both are as they were. Only an expiry could change it, and the key that would renew certificates is kept off the grid.
