# A live share stayed 0 when files stopped

**Found by.** An independent tester (a model).

**How it showed.** With 5 of 35 due readings, the share was 0.

**Cause.** Figures were kept for as long as their files were the same, though what is due goes by the clock.

**Fix.** They are made again when a further percent has fallen due.

**Test.** None of the project's own, since readings fall due only after 90 s.

**Cost.** One more live job every 20 s while files are overdue and somebody asks.
