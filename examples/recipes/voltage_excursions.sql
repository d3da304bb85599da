-- Each unbroken spell that a meter spends outside 240 V +/- 5%.
-- It ends at the first reading that is not part of it, so one that is still going on has no end.
WITH ranked AS (
  SELECT *, row_number() OVER (
    PARTITION BY meter_id, ts ORDER BY rev DESC, volts DESC NULLS LAST, feeder_id) AS pick
  FROM readings),
judged AS (
  SELECT feeder_id, meter_id, ts, volts,
         CASE WHEN volts < 228 THEN 'sag' WHEN volts > 252 THEN 'swell' ELSE 'normal' END AS kind
  FROM ranked
  WHERE pick = 1 AND volts IS NOT NULL),
edges AS (
  SELECT *, CASE WHEN kind = lag(kind) OVER meter AND feeder_id = lag(feeder_id) OVER meter THEN 0 ELSE 1 END AS is_first,
         lead(ts) OVER meter AS next_ts
  FROM judged
  WINDOW meter AS (PARTITION BY meter_id ORDER BY ts)),
spells AS (
  SELECT *, sum(is_first) OVER (PARTITION BY meter_id ORDER BY ts) AS spell
  FROM edges)
SELECT feeder_id, meter_id, kind,
       min(ts) AS started,
       CASE WHEN count(next_ts) = count(*) THEN max(next_ts) END AS ended,
       count(*) AS readings,
       CASE kind WHEN 'sag' THEN min(volts) ELSE max(volts) END AS worst_volts
FROM spells
WHERE kind <> 'normal'
GROUP BY feeder_id, meter_id, spell, kind
ORDER BY feeder_id, meter_id, started
