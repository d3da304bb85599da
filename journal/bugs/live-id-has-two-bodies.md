# A live ID had two bodies

**How it showed.** An independent tester (a model) cut a segment off twice. The same files then had other missing shares under the same ID, and a box that had the first body failed every request for that window.

**Cause.** The ID covered the files and the query, but not the usual counts or the time, on which the shares depend.

**Fix.** The ID ends in a digest of the body.

**Test.** Only the tester's script.
