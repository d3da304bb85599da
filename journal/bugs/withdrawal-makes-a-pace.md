# Three more ways in which a load's pace was misjudged

**Found by** an independent tester (a model): `withdrawal-makes-a-pace`, `slower-history-vouches-for-missing-files` and `one-late-evening-voids-all-nights`.

**How it showed.** Hours 0, 2, 3 and 4 were loaded, and withdrawing 3 made 1 and 3 final and empty. An hourly day vouched for missing quarter hours of the next. One late evening made a week's nights wait.

**Cause.** The pace was taken from one step, from the whole load, and from the shortest night.

**Fix.** A withdrawn window is passed over only among five. A usual step needs another as long nearby. Nights last over an hour, and go by the lower quartile. The pace is still an estimate: only a load that states its span would end that.

**Test.** `loads::a_withdrawal_beside_a_gap_makes_no_pace` of `input`, and the next. Only the tester's scripts were seen to fail.

**Cost.** None.

**Since.** These estimates [are gone](../stated-spans.md). `one-late-evening-voids-all-nights`, `mended-file-leaves-nights-void` and `withdrawn-stray-voids-its-neighbours` need `load --from --to`.
