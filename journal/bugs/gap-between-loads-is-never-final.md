# Empty windows between loads were never final

**Found by.** An independent tester (a model).

**How it showed.** An hourly schedule over hourly loads stayed provisional.

**Cause.** Each load vouched only for its own span.

**Fix.** Loads that go on from each other at their own pace join. `table declare-lost` closes any other gap, and `doctor` names it.

**Test.** `loads::loads_of_hourly_readings_join_where_no_hour_is_missing` of `input`.

**Failed attempt.** One span over all loads [vouched for a missing load](loads-vouch-for-a-missing-load.md).
