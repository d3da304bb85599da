# A receiver's `Date` header ended every leader

**Found by.** An independent tester (a model).

**How it showed.** A date in the year 262142 made each leader in turn panic. A proxy that was 3 s ahead made Alertmanager ignore every all-clear, and the receiver was called up to date (`fast-proxy-keeps-alerts-firing`, `proxy-clock-stops-every-all-clear`).

**Cause.** The header was taken for Alertmanager's clock, and ten years were added to it.

**Fix.** No header is read. An alert ends at its own `updatedAt`, and a panic in a visit is a failed visit.

**Test.** `tests/warnings/delivery_check.py`, the proxy's test.

**Cost.** `endsAt` is the time of the alert's last change, and not of its all-clear.
