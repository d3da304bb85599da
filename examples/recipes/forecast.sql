-- Each feeder's load in each of the next 96 quarter hours, and a bound that about one load in 100 exceeds.
-- It reads the schedule `quarters` (quarter_load.sql). Schedule it as `forecast`, with --lookback 2419200 and
-- --handles-gaps results.quarters: where the history lacks too much, the bound is NULL.
-- Each run fits a ridge regression for each feeder and each band of lead times. Times count in quarter hours, as n.
WITH judged AS (
  -- A quarter that lacks over a tenth of its meters would pass for a light load, so it is a gap. Where the list lacked
  -- the feeder, its readings must tell.
  SELECT feeder_id, epoch(window_start)::BIGINT // 900 AS n,
         CASE WHEN due > 0 AND meters >= 0.9 * due OR due = 0 AND readings >= 0.9 * quantile_disc(readings, 0.9) OVER own
              THEN full_kw::DOUBLE END AS kw,
         CASE WHEN window_start = max(window_start) OVER own THEN 96 ELSE 0 END AS last_step
  FROM results.quarters WINDOW own AS (PARTITION BY feeder_id)),
marked AS (
  SELECT *, abs(kw) > 3 * quantile_cont(abs(kw), 0.99) OVER own AS is_high, abs(kw) < quantile_cont(abs(kw), 0.25) OVER own / 100 AS is_low
  FROM judged WINDOW own AS (PARTITION BY feeder_id)),
-- Each feeder's last row also gives the quarters to come, which have no kw.
stepped AS (
  SELECT feeder_id, n, kw, unnest(generate_series(0, last_step)) AS step
  FROM (SELECT *, sum(is_high::INTEGER) OVER same_time AS highs, avg(is_low::INTEGER) OVER same_time AS lows
        FROM marked WINDOW same_time AS (PARTITION BY feeder_id, n % 96))
  -- A glitch or an outage would mislead the fit for weeks. What recurs at its time of day is neither, and the newest quarter may last.
  WHERE last_step > 0 OR NOT (is_high AND highs < 2 OR is_low AND lows <= 0.5)),
quarters AS (
  SELECT feeder_id, CASE WHEN step = 0 THEN n ELSE epoch(window_start())::BIGINT // 900 + step END AS n,
         CASE WHEN step = 0 THEN kw END AS kw
  FROM stepped WHERE step > 0 OR kw IS NOT NULL),
seen AS (
  SELECT feeder_id, n, kw,
         lag(kw) OVER same_time AS yesterday,
         lag(kw, 2) OVER same_time AS day_before,
         -- Weekends, which are days 2 and 3 of each week since 1970, are apart from working days.
         avg(kw) OVER (PARTITION BY feeder_id, n % 96, n // 96 % 7 IN (2, 3) ORDER BY n ROWS BETWEEN 5 PRECEDING AND 1 PRECEDING) AS usual,
         avg(kw) OVER (PARTITION BY feeder_id ORDER BY tick RANGE INTERVAL '1 second' PRECEDING) AS half_hour,
         avg(kw) OVER (PARTITION BY feeder_id ORDER BY tick RANGE INTERVAL '3 seconds' PRECEDING) AS one_hour,
         avg(kw) OVER (PARTITION BY feeder_id ORDER BY tick RANGE INTERVAL '15 seconds' PRECEDING) AS four_hours,
         avg(kw) OVER (PARTITION BY feeder_id ORDER BY tick RANGE INTERVAL '95 seconds' PRECEDING) AS one_day,
         max(n) FILTER (WHERE kw IS NOT NULL) OVER (PARTITION BY feeder_id) AS newest,
         sin(angle) AS sin1, cos(angle) AS cos1, sin(2 * angle) AS sin2, cos(2 * angle) AS cos2, sin(3 * angle) AS sin3, cos(3 * angle) AS cos3
  -- A RANGE of times is much faster than one of numbers, so each quarter gets a second.
  FROM (SELECT *, n % 96 * pi() / 48 AS angle, TIMESTAMP '1970-01-01' + n * INTERVAL '1 second' AS tick FROM quarters)
  WINDOW same_time AS (PARTITION BY feeder_id, n % 96 ORDER BY n)),
bands (shortest, longest) AS (VALUES (1, 1), (2, 2), (3, 5), (6, 11), (12, 23), (24, 47), (48, 83), (84, 96)),
-- A past quarter is an example for every band, from some lead time in it. A future one is forecast from the newest load.
targets AS (
  SELECT seen.*, shortest AS band,
         CASE WHEN kw IS NULL THEN newest ELSE n - shortest - n * 37 % 101 % (longest - shortest + 1) END AS origin
  FROM seen, bands
  WHERE kw IS NOT NULL OR least(coalesce(n - newest, 96), 96) BETWEEN shortest AND longest),
cases AS (
  SELECT t.feeder_id, t.n, t.band, t.kw, t.usual, t.n - t.origin <= 192 AS is_recent,
         t.kw + t.yesterday + o.yesterday IS NOT NULL AS is_example, o.one_day,
         [t.yesterday, coalesce(t.day_before, t.yesterday), coalesce(t.usual, t.yesterday),
          o.kw, 2 * o.half_hour - o.kw, o.one_hour, o.four_hours, o.one_day, o.yesterday, coalesce(o.usual, o.yesterday),
          t.sin1, t.cos1, t.sin2, t.cos2, t.sin3, t.cos3] AS inputs
  FROM targets t LEFT JOIN seen o ON o.feeder_id = t.feeder_id AND o.n = t.origin),
fits AS (
  SELECT feeder_id, regr_ridge(kw, inputs, 0.002) AS fit, count(*) FILTER (WHERE is_example) AS examples,
         min(kw) AS least_kw, max(kw) AS most_kw,
         min(one_day) FILTER (WHERE is_example) AS least_day, max(one_day) FILTER (WHERE is_example) AS most_day,
         array_agg({'n': n, 'usual': usual, 'is_recent': is_recent, 'inputs': inputs}) FILTER (WHERE kw IS NULL) AS coming
  FROM cases GROUP BY feeder_id, band),
-- A day's mean varies little, so it may have a large weight. A fit is used only within the range of its examples.
ranged AS (
  SELECT *, fit.intercept + inner_product(fit.weights, c.inputs)
            + fit.weights[8] * (least(greatest(c.inputs[8], least_day), most_day) - c.inputs[8]) AS fit_kw
  FROM (SELECT feeder_id, fit, examples, least_kw, most_kw, least_day, most_day, unnest(coming) AS c FROM fits)),
-- With less than two days of examples, a fit would know too little of its own error.
fitted AS (
  SELECT feeder_id, c.n AS n, c.usual AS usual, c.inputs[1] AS yesterday, fit.error AS error,
         CASE WHEN c.is_recent AND examples >= 192 AND fit_kw IS NOT NULL
              THEN least(greatest(fit_kw, 1.1 * least_kw - 0.1 * most_kw), 1.1 * most_kw - 0.1 * least_kw) END AS kw
  FROM ranged),
-- Without a fit, the load of earlier days stands in. That has no bound, and nor has a kind of day that was never seen.
bounded AS (
  SELECT feeder_id, n, coalesce(kw, usual, yesterday) AS kw, CASE WHEN usual IS NOT NULL THEN kw + 3 * error END AS upper_kw FROM fitted),
-- A few times of day may never be whole, as when a collector reboots each night. The worst of their neighbours stands in.
bridged AS (
  SELECT *, upper_kw IS NULL AND count(upper_kw) OVER (PARTITION BY feeder_id) >= 92 AS is_bridged,
         arg_max(kw, abs(kw) + upper_kw - kw) OVER near AS near_kw, arg_max(upper_kw, abs(kw) + upper_kw - kw) OVER near AS near_upper_kw
  FROM bounded WINDOW near AS (PARTITION BY feeder_id ORDER BY n ROWS BETWEEN 2 PRECEDING AND 2 FOLLOWING)),
-- A meter that was switched to a feeder, and has fallen silent, is missed on the one that the list names. It cannot draw more
-- than the least that has been silent there since.
silences_and_switches AS (
  -- One read of the history gives both. A row without `other` has a level of the feeder's own silent_kw.
  SELECT coalesce(nullif(other, ''), feeder_id) AS listed_on, CASE WHEN other <> '' THEN feeder_id END AS switched_to,
         CASE WHEN other = '' THEN ceil(silent_kw) END AS silent_kw, max(n) AS last_n
  FROM (SELECT feeder_id, silent_kw, epoch(window_start)::BIGINT // 900 AS n,
               unnest(string_split(coalesce(chr(9) || switched_from, ''), chr(9))) AS other
        FROM results.quarters)
  GROUP BY 1, 2, 3),
unheard AS (
  SELECT switched_to AS feeder_id, sum(coalesce(least_since, newest)) AS silent_kw
  FROM (SELECT switched_to, arg_max(silent_kw, last_n) OVER (PARTITION BY listed_on) AS newest,
               min(silent_kw) OVER (PARTITION BY listed_on ORDER BY last_n DESC RANGE BETWEEN UNBOUNDED PRECEDING AND 1 PRECEDING) AS least_since
        FROM silences_and_switches)
  WHERE switched_to IS NOT NULL GROUP BY 1),
-- Nor more than the peaks of the switched meters that are no longer heard in full there, unless a new list has since added to the feeder.
gone AS (
  SELECT feeder_id, sum(guests_kw) AS gone_kw
  FROM (SELECT feeder_id, max(guests_kw) AS guests_kw, arg_max(due, window_start) AS due,
               bool_or(window_start = window_start() AND guests NOT LIKE '%?') AS is_heard,
               max(max(due) FILTER (WHERE window_start = window_start())) OVER (PARTITION BY feeder_id) AS due_now
        FROM results.quarters WHERE guests IS NOT NULL OR window_start = window_start() GROUP BY feeder_id, rtrim(guests, '?'))
  WHERE NOT is_heard AND due >= coalesce(due_now, 0) GROUP BY 1),
-- Nor more than is silent on the whole grid now, which still tells when the listed feeder has been renamed or retired.
lacking AS (
  SELECT feeder_id, quantile_disc(dropped_kw, 0.5) AS usual_dropped_kw,
         sum(max(ceil(silent_kw)) FILTER (WHERE window_start = window_start())) OVER () AS grid_silent_kw
  FROM results.quarters GROUP BY 1)
SELECT feeder_id, TIMESTAMP '1970-01-01' + n * INTERVAL '15 minutes' AS for_time,
       round(CASE WHEN is_bridged THEN near_kw ELSE kw END, 3) AS kw,
       round(CASE WHEN is_bridged THEN near_upper_kw ELSE upper_kw END, 3) AS upper_kw,
       CASE WHEN gone_kw IS NOT NULL THEN least(gone_kw, silent_kw, grid_silent_kw) END AS switched_kw, usual_dropped_kw
FROM bridged LEFT JOIN unheard USING (feeder_id) LEFT JOIN gone USING (feeder_id) LEFT JOIN lacking USING (feeder_id)
ORDER BY 1, 2
