-- Mean kW and kWh by feeder and quarter hour, from meters that report at any rate and at any instant.
-- A reading holds until the meter's next one, on any feeder, for 15 minutes at most. The last holds until its quarter ends.
WITH ranked AS (
  SELECT *, row_number() OVER (
    PARTITION BY meter_id, ts ORDER BY rev DESC, kw DESC NULLS LAST, feeder_id) AS pick
  FROM readings),
latest AS (
  SELECT feeder_id, meter_id, kw, ts, date_bin(INTERVAL '15 minutes', ts) AS quarter
  FROM ranked
  WHERE pick = 1),
held AS (
  SELECT feeder_id, meter_id, kw, quarter,
         900000000 - date_diff('microsecond', quarter, ts) AS quarter_left_us,
         date_diff('microsecond', ts, lead(ts) OVER (PARTITION BY meter_id ORDER BY ts)) AS gap_us
  FROM latest),
pieces AS (
  SELECT feeder_id, meter_id, kw, quarter, least(coalesce(gap_us, 900000000), quarter_left_us) AS us
  FROM held
  UNION ALL
  -- What a reading holds of the next quarter.
  SELECT feeder_id, meter_id, kw, quarter + INTERVAL '15 minutes', least(gap_us, 900000000) - quarter_left_us
  FROM held
  WHERE gap_us IS NOT NULL),
meters AS (
  SELECT feeder_id, quarter, CAST(sum(kw * us) AS DOUBLE) AS kw_us, CAST(sum(us) AS DOUBLE) AS us
  FROM pieces
  WHERE kw IS NOT NULL AND us > 0
  GROUP BY feeder_id, meter_id, quarter)
SELECT feeder_id, quarter,
       count(*) AS meters,
       round(sum(kw_us / us), 3) AS mean_kw,
       round(sum(kw_us) / 3600000000, 3) AS kwh,
       round(avg(us) / 900000000, 3) AS coverage
FROM meters
GROUP BY 1, 2
ORDER BY 1, 2
