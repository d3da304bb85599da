# A switched meter fell silent, and its new feeder was cleared

**Found by.** An independent tester (a model).

**How it showed.** A meter of 80 kW was switched to a feeder of 40 kW with a rating of 100. When it fell silent, that feeder had all its listed meters and 40 kW.

**Cause.** Load counts where the readings say, and a meter is due where the list says. One window cannot tell where a silent meter was last heard.

**Fix.** `quarters` names the feeders from which each has meters. The forecast, which reads four weeks of it anyway, allows the least that has been silent on each of those since. That falls as soon as the meter is heard anywhere, and needs no operator.

**Test.** `a_switched_meter_that_falls_silent_is_missed_on_its_new_feeder_until_it_is_heard_elsewhere` in `crates/query/tests/recipes.rs`.

**Cost.** The forecast reads its history a third time. On nine boxes of a busy machine, 20 feeders with two weeks took 2.9 to 4.0 CPU-seconds for 2.4 to 3.4, in four runs each. Reference runs of 30 feeders with four weeks took as long as before, and gave the same forecasts. The new feeder is also allowed the old one's other silent meters. A meter that is silent for the whole lookback is forgotten. A run under random faults also showed that an island cannot know of a switch beyond its cut, and clears the feeder.

**A first form** joined two more reads of the history, and that small job took about twice as long.

**Set aside,** on paper. To name each silent meter would be exact, but a large outage would pass the 1 MiB that an island keeps of a result. A lookback on the readings has no live results. A rule that holds any key whose count has fallen would need an operator after each switch back.

**What no fix can reach.** Take a list with meter M on feeder A, and let M be silent from some quarter on. In one history it stays on A. In the other it is then switched to B, and overloads that.
Every file, receipt and lookup table has the same bytes in both, so any rule gives B the same verdict. To hold B is to allow every feeder every silent meter of the grid, and one dead large meter would then hold all warnings for good.
The same goes for an island, when the meter reports beyond its cut. Only a new list tells the two apart.
