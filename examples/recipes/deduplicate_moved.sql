-- Feeder totals when a correction may move a reading to another feeder.
-- The old row and the new one must meet, so the feeder is not part of the reading's key.
WITH ranked AS (
  SELECT *, row_number() OVER (
    PARTITION BY meter_id, ts
    ORDER BY rev DESC, feeder_id, kw DESC NULLS LAST) AS pick
  FROM readings)
SELECT feeder_id, date_trunc('minute', ts) AS minute, count(*) AS readings, sum(kw) AS kw_sum
FROM ranked
WHERE pick = 1
GROUP BY 1, 2
ORDER BY 1, 2
