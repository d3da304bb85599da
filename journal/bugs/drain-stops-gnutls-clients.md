# On a grid made by 0.4.0, the first drain stops some clients (open)

**Found by.** An independent tester (a model).

**How it showed.** With the `api.crt` that 0.4.0 had made, wget said "not trusted" after a drain. With one of this release it went on.

**Cause.** 0.4.0 gave its authority a path length of 0. The link to its successor is self-issued and should not count, but GnuTLS seems to count it.
Go is expected to, and was not tried.

**Fix.** None: the limit is in the file that the client holds. `drain` says to hand out the new `api.crt`, and one `cluster rotate` removes the limit.

**Test.** None.

**Cost.** None.

**Tried.** Keeping the old authority on such a grid was weighed. Every client would then go on trusting the drained box.
