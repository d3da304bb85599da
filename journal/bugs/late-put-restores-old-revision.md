# A late PUT put a withdrawn revision back

**Found by.** An independent tester (a model).

**How it showed.** 1,000 kW for 1, as final, in the bucket.

**Cause.** A request that the follower had given up arrived after later ones.

**Fix.** Each PUT names the object that it replaces.

**Test.** Only the tester's script shows the late request. `test_s3` makes such PUTs against a real server.

**Cost.** One more request for each PUT. A server without conditional writes needs `AWS_CONDITIONAL_PUT=disabled`.
