-- One row for each reading: its highest revision, however many boxes heard it.
-- If no correction ever changes the feeder, add feeder_id to the key: a grouping by feeder then shares this shuffle.
WITH ranked AS (
  SELECT *, row_number() OVER (
    PARTITION BY meter_id, ts
    ORDER BY rev DESC, kw DESC NULLS LAST, kvar DESC NULLS LAST, volts DESC NULLS LAST, feeder_id) AS pick
  FROM readings)
SELECT feeder_id, meter_id, ts, kw, kvar, volts
FROM ranked
WHERE pick = 1
ORDER BY feeder_id, meter_id, ts
