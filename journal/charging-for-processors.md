# Charging for processors in the simulator

**Problem.** 2,000 real boxes collapsed under a moment's overload, and the simulator could not show it: its processors were infinitely fast, and its files had a few kilobytes.

**Chosen:** each box has a set share of a core, work says what it would have cost, and an engine of runs gives files their real sizes.
