# The courier took turns among boxes that a proxy refused

**Found by.** An independent tester (a model).

**How it showed.** A proxy admitted one far segment. The leader's neighbours were refused 43 times in 60 s, and no warning came. Also, a courier that hung while it answered pings was waited for without end.

**Cause.** Whichever box connected first was chosen, and no failure was remembered.

**Fix.** A box that has failed waits until all others have. A courier must ask back within 30 s, and finish within 130 s more.

**Test.** The proxy's test in `tests/warnings/delivery_check.py`. The time limits have none.

**Cost.** None.
