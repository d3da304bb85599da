# A drain by the program of 0.6.0 loses held rows, even if every box is new

**Found by** an independent tester (a model): `drain-during-upgrade-loses-held-rows`. Their windows do wait.

**Cause.** The operator's program asks for the hand-over. A box learns of a drain only once it is out of the roster, and nobody hears it then.

**Not mended.** The fault is in a released program. The upgrade's steps warn of it.
