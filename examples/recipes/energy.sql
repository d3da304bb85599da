-- Mean kW and kWh by feeder and quarter hour, from meters that report at any rate and at any instant.
-- A reading holds until the meter's next one, for 15 minutes at most. The last holds until its quarter ends.
WITH ranked AS (
  SELECT *, row_number() OVER (
    PARTITION BY feeder_id, meter_id, ts ORDER BY rev DESC, kw DESC NULLS LAST) AS pick
  FROM readings),
latest AS (
  SELECT feeder_id, meter_id, kw,
         date_bin(INTERVAL '15 minutes', ts) AS quarter,
         CAST(round(date_part('epoch', ts) * 1000) AS BIGINT) AS from_ms
  FROM ranked
  WHERE pick = 1),
held AS (
  SELECT feeder_id, meter_id, kw, quarter,
         900000 - from_ms % 900000 AS quarter_left_ms,
         lead(from_ms) OVER (PARTITION BY feeder_id, meter_id ORDER BY from_ms) - from_ms AS gap_ms
  FROM latest),
pieces AS (
  SELECT feeder_id, meter_id, kw, quarter, least(coalesce(gap_ms, 900000), quarter_left_ms) AS ms
  FROM held
  UNION ALL
  -- What a reading holds of the next quarter.
  SELECT feeder_id, meter_id, kw, quarter + INTERVAL '15 minutes', least(gap_ms, 900000) - quarter_left_ms
  FROM held
  WHERE gap_ms IS NOT NULL),
meters AS (
  SELECT feeder_id, quarter, CAST(sum(kw * ms) AS DOUBLE) AS kw_ms, CAST(sum(ms) AS DOUBLE) AS ms
  FROM pieces
  WHERE kw IS NOT NULL AND ms > 0
  GROUP BY feeder_id, meter_id, quarter)
SELECT feeder_id, quarter,
       count(*) AS meters,
       round(sum(kw_ms / ms), 3) AS mean_kw,
       round(sum(kw_ms) / 3600000, 3) AS kwh,
       round(avg(ms) / 900000, 3) AS coverage
FROM meters
GROUP BY 1, 2
ORDER BY 1, 2
