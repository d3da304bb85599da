# A dismissed feeder was raised again from its history

**Found by.** An independent tester (a model).

**How it showed.** The shipped forecast has rows for four weeks after a feeder has gone, so the next window raised it again.

**Cause.** Any newer result overruled a dismissal, which was also forgotten after a week.

**Fix.** Only a result with readings of the key does. A dismissal is kept for 400 days, or until such a result.
The first attempt kept it after the key was back and clear, so an alert for dark feeders stayed silent (`one-dismissal-silences-a-key`, found by a tester).

**Test.** `a_dismissed_key_is_raised_again_only_by_its_own_readings`.

**Cost.** A key that is dismissed while its collector is down gets no forecast warning until that is back.
