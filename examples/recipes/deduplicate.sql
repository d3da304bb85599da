-- One row for each reading: its highest revision, however many boxes heard it.
-- A correction must keep its feeder. If it may not, see deduplicate_moved.sql.
WITH ranked AS (
  SELECT *, row_number() OVER (
    PARTITION BY feeder_id, meter_id, ts
    ORDER BY rev DESC, kw DESC NULLS LAST, kvar DESC NULLS LAST, volts DESC NULLS LAST) AS pick
  FROM readings)
SELECT feeder_id, meter_id, ts, kw, kvar, volts
FROM ranked
WHERE pick = 1
ORDER BY feeder_id, meter_id, ts
