-- Each feeder's mean load in the window, for forecast.sql. A reading that was heard twice or corrected counts once.
-- It reads meters_schema.sql. Schedule it as `quarters`, on windows of 15 minutes, with
-- --key feeder_id --count meters --expected due --lookback 0 --handles-gaps meters. A feeder that the list lacks has 0 due, and is never cleared.
WITH ranked AS (
  SELECT feeder_id, meter_id, ts, kw, row_number() OVER (
    PARTITION BY meter_id, ts ORDER BY rev DESC NULLS LAST, kw DESC NULLS LAST, feeder_id) AS pick
  FROM readings),
-- Load counts on the feeder that its readings name, and a meter is due on the one that the list names.
entries AS (
  SELECT meter_id, feeder_id, avg(kw) AS mean_kw, count(kw) AS readings,
         min(epoch(ts)) FILTER (WHERE kw IS NOT NULL) AS first_s, max(epoch(ts)) FILTER (WHERE kw IS NOT NULL) AS last_s,
         NULL AS readings_due, NULL AS peak_kw
  FROM ranked WHERE pick = 1 GROUP BY 1, 2
  UNION ALL
  SELECT meter_id, feeder_id, NULL, 0, NULL, NULL, readings_due, abs(peak_kw) FROM meters),
-- A feeder that the list lacks may be a misspelt one, so readings that name it say nothing of their meter's place.
heard AS (
  SELECT *, sum(readings) FILTER (WHERE is_listed) OVER own AS on_any_feeder,
         (max(last_s) FILTER (WHERE is_listed) OVER own - min(first_s) FILTER (WHERE is_listed) OVER own) / epoch(INTERVAL '15 minutes') AS span,
         max(feeder_id) FILTER (WHERE peak_kw IS NOT NULL) OVER own AS listed_on, max(peak_kw) OVER own AS listed_kw,
         1 - sum(readings) FILTER (WHERE is_listed) OVER own / nullif(readings_due, 0) AS lacks,
         -- A meter is on a feeder until its first reading on the next, or the window's end.
         coalesce(lead(first_s) OVER (PARTITION BY meter_id ORDER BY is_listed, first_s NULLS LAST),
                  first_s - first_s % epoch(INTERVAL '15 minutes') + epoch(INTERVAL '15 minutes')) AS left_s
  FROM (SELECT *, feeder_id IN (SELECT feeder_id FROM meters) AS is_listed FROM entries) WINDOW own AS (PARTITION BY meter_id)),
-- A meter may drop half of its readings, but not one end of the window, as it does behind a late collector.
judged AS (
  SELECT *, readings > 0 AND listed_on <> feeder_id AS is_guest,
         on_any_feeder > 0 AND 2 * on_any_feeder >= readings_due AND (1 - span) * readings_due <= greatest(2.5, 0.1 * readings_due) AS is_whole,
         -- Readings that lack at an end, or beyond a tenth, may be late. The meter may have drawn its peak meanwhile.
         -- Half of a reading's time may be jitter. One that came back to a feeder has an unknown time on each, so all of it is in doubt.
         greatest(0, lacks - 0.1, CASE WHEN came_back THEN 1 WHEN ends * readings_due < 0.5 THEN least(lacks, ends) ELSE ends END) AS late_share,
         CASE WHEN came_back THEN readings ELSE left_s - first_s END AS weight
  FROM (SELECT *, 1 - span - 1 / nullif(readings_due, 0) AS ends,
               bool_or(is_listed AND last_s > left_s) OVER (PARTITION BY meter_id) AS came_back FROM heard)),
shared AS (
  -- A meter that is switched within the window counts on each feeder for its time there.
  SELECT *, CASE WHEN is_listed THEN mean_kw * (weight / nullif(sum(weight) FILTER (WHERE is_listed) OVER own, 0)) ELSE mean_kw END AS kw,
         max(late_share) OVER own > 0 AS is_late,
         max(CASE WHEN is_whole THEN late_share ELSE 1 END) FILTER (WHERE peak_kw IS NOT NULL) OVER own AS unheard_share,
         max(greatest(0, lacks - late_share)) FILTER (WHERE is_whole) OVER own AS dropped_share
  FROM judged WINDOW own AS (PARTITION BY meter_id)),
feeders AS (
  SELECT feeder_id, coalesce(sum(kw), max(0) FILTER (WHERE is_whole)) AS kw, sum(readings) AS readings,
         count(*) FILTER (WHERE is_whole) AS meters,
         count(peak_kw) AS due,
         coalesce(sum(peak_kw) FILTER (WHERE NOT is_whole), 0) AS silent_kw,
         coalesce(sum(peak_kw * late_share) FILTER (WHERE is_whole), 0) AS late_kw,
         -- A switched meter may have been on either feeder while it was not heard.
         coalesce(sum(CASE WHEN is_guest THEN listed_kw ELSE peak_kw END * dropped_share), 0) AS dropped_kw,
         -- A mean stands for time that was not heard, too. A battery's export there must not hide the others' load.
         greatest(abs(sum(kw)), abs(sum(kw * (1 - coalesce(unheard_share, 0)))), 0) AS without_late_kw,
         abs(sum(kw * (1 - coalesce(unheard_share, 0) - coalesce(dropped_share, 0)))) AS heard_kw,
         string_agg(DISTINCT listed_on, chr(9) ORDER BY listed_on) FILTER (WHERE is_guest) AS switched_from,
         -- A `?` says that some of the switched meters were heard only in part.
         md5(string_agg(meter_id, chr(9) ORDER BY meter_id) FILTER (WHERE is_guest))
           || CASE WHEN bool_or(is_guest AND is_late) THEN '?' ELSE '' END AS guests,
         sum(listed_kw) FILTER (WHERE is_guest) AS guests_kw,
         coalesce(avg(mean_kw), 0) * count(*) FILTER (WHERE peak_kw IS NOT NULL AND on_any_feeder = 0) AS unheard_kw
  FROM shared GROUP BY 1)
-- Any other is silent. In full_kw, each that has none draws the others' mean, within silent_kw.
-- A count of 0 would say that the feeder has no readings. So where only silent or unlisted meters gave any, they count as one more.
SELECT feeder_id, round(kw, 3) AS kw, readings, greatest(meters, least(readings, 1)) AS meters,
       CASE WHEN meters = 0 AND readings > 0 AND due > 0 THEN due + 1 ELSE due END AS due,
       round(kw + greatest(-silent_kw, least(silent_kw, unheard_kw)), 3) AS full_kw,
       round(silent_kw + late_kw + without_late_kw - coalesce(abs(kw), 0), 3) AS silent_kw,
       round(dropped_kw + greatest(0, heard_kw - without_late_kw), 3) AS dropped_kw, switched_from, guests, guests_kw
FROM feeders
ORDER BY 1
