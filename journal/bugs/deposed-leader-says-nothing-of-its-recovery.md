# Trouble that followed the lead moved it twice

**Found by.** `trouble_that_follows_the_lead_moves_it_once_and_a_second_failure_moves_it_again`, once changes to the link had shifted its seeds.

**How it showed.** Each leader's uplink turned thin, and recovered when the lead had left. The lead should move once. It moved twice in 18 of 200 seeds, and in 17 before those changes.

**Cause.** The queue could silence the first leader for 0.35 s before it had made an offer, so the voters elected another. Only a leader that had made an offer reported its recovery, and only one that had taken an offer waited for that word.

**Fix.** A leader reports if it seemed slow to itself when its term ended, however that came about. A successor waits for the word while its predecessor is up. Now 4 of 200 seeds fail.

**Test.** That one, unchanged, in `crates/catalog/tests/cluster/lead.rs`.

**Cost.** After such an election, a leader that is slow to reach the voters stays for up to 4 s longer. If its predecessor has reported, one that turns slow within a minute stays for five minutes unless commits stop, and one that freezes stays in any case.
A second reader (a model) noted that at a close every leader seems slow to itself. So a sound one that a short pause unseats there reports too. That case has no test, and this change came after the timings of 2,000 boxes.

**Still open.** In two of the three seeds that were traced, the queue silenced the second leader too. In the third it made an offer after 10 s.
