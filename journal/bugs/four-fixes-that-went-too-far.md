# Four fixes that went too far

**Found by** an independent tester (a model), who tried them before their release.

| How it showed | Cause | Fix |
|---|---|---|
| `trunc(a::numeric / b::numeric, 2)` gave 104.49 for 104.50 | Every float kept all its digits, for the sake of epochs | Only parts of a time do, unless they meet a float column |
| A time with a zone, cast to `timestamp` in brackets, lost its offset | It passed for JDBC's parameter | Only an untyped text does |
| `"12.000"` over MQTT was stored as 12 | A bare number or a meter's name showed that points are decimal | Only a number in quotes shows that |
| A row `,,Reactive,Active` was one bad row, and the part below it was read by the first header | A list of units decided what a header is | Any words do again, but for a list of those that meters write for no reading |

The last came with a rule for titles of names and values, which also skipped rows such as `North,TIME,,5,,6`. Each value now needs its name.

**Test.** Cases in `test_a_plain_numeric_loses_no_digit`, `a_message_with_three_places_everywhere_is_read_whatever_comes_with_it` and `guesses.rs`. The second and the titles have none. Only the tester's probes were seen to fail.

**Cost.** A row with only an unknown word for its readings, and no meter or time, refuses its file.
