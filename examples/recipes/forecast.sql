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
         avg(kw) OVER (PARTITION BY feeder_id ORDER BY n RANGE 1 PRECEDING) AS half_hour,
         avg(kw) OVER (PARTITION BY feeder_id ORDER BY n RANGE 3 PRECEDING) AS one_hour,
         avg(kw) OVER (PARTITION BY feeder_id ORDER BY n RANGE 15 PRECEDING) AS four_hours,
         avg(kw) OVER (PARTITION BY feeder_id ORDER BY n RANGE 95 PRECEDING) AS one_day,
         max(n) FILTER (WHERE kw IS NOT NULL) OVER (PARTITION BY feeder_id) AS newest,
         n % 96 * pi() / 48 AS angle
  FROM quarters
  WINDOW same_time AS (PARTITION BY feeder_id, n % 96 ORDER BY n)),
bands (shortest, longest) AS (VALUES (1, 1), (2, 2), (3, 5), (6, 11), (12, 23), (24, 47), (48, 83), (84, 96)),
-- A past quarter is an example for every band, from some lead time in it. A future one is forecast from the newest load.
targets AS (
  SELECT seen.*, shortest AS band,
         CASE WHEN kw IS NULL THEN newest ELSE n - shortest - n * 37 % 101 % (longest - shortest + 1) END AS origin
  FROM seen, bands
  WHERE kw IS NOT NULL OR least(coalesce(n - newest, 96), 96) BETWEEN shortest AND longest),
cases AS (
  SELECT t.feeder_id, t.n, t.band, t.kw, t.usual, t.yesterday, t.n - t.origin <= 192 AS is_recent,
         [t.yesterday, coalesce(t.day_before, t.yesterday), coalesce(t.usual, t.yesterday),
          o.kw, 2 * o.half_hour - o.kw, o.one_hour, o.four_hours, o.one_day, o.yesterday, coalesce(o.usual, o.yesterday),
          sin(t.angle), cos(t.angle), sin(2 * t.angle), cos(2 * t.angle), sin(3 * t.angle), cos(3 * t.angle)] AS inputs
  FROM targets t LEFT JOIN seen o ON o.feeder_id = t.feeder_id AND o.n = t.origin),
examples AS (SELECT *, kw + inputs[1] + inputs[9] IS NOT NULL AS is_example FROM cases),
fits AS (
  SELECT *, regr_ridge(kw, inputs, 0.002) OVER own AS fit, count(*) FILTER (WHERE is_example) OVER own AS examples,
         min(kw) OVER own AS least_kw, max(kw) OVER own AS most_kw,
         min(inputs[8]) FILTER (WHERE is_example) OVER own AS least_day, max(inputs[8]) FILTER (WHERE is_example) OVER own AS most_day
  FROM examples WINDOW own AS (PARTITION BY feeder_id, band)),
-- A day's mean varies little, so it may have a large weight. A fit is used only within the range of its examples.
ranged AS (
  SELECT *, fit.intercept + inner_product(fit.weights, inputs)
            + fit.weights[8] * (least(greatest(inputs[8], least_day), most_day) - inputs[8]) AS fit_kw
  FROM fits WHERE kw IS NULL),
-- With less than two days of examples, a fit would know too little of its own error.
fitted AS (
  SELECT feeder_id, n, usual, yesterday, fit.error AS error,
         CASE WHEN is_recent AND examples >= 192 AND fit_kw IS NOT NULL
              THEN least(greatest(fit_kw, 1.1 * least_kw - 0.1 * most_kw), 1.1 * most_kw - 0.1 * least_kw) END AS kw
  FROM ranged),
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
  SELECT switched_to AS feeder_id, sum(coalesce(least_since, newest)) AS switched_kw
  FROM (SELECT switched_to, arg_max(silent_kw, last_n) OVER (PARTITION BY listed_on) AS newest,
               min(silent_kw) OVER (PARTITION BY listed_on ORDER BY last_n DESC RANGE BETWEEN UNBOUNDED PRECEDING AND 1 PRECEDING) AS least_since
        FROM silences_and_switches)
  WHERE switched_to IS NOT NULL GROUP BY 1)
-- Without a fit, the load of earlier days stands in. That has no bound, and nor has a kind of day that was never seen.
SELECT feeder_id, TIMESTAMP '1970-01-01' + n * INTERVAL '15 minutes' AS for_time,
       round(coalesce(kw, usual, yesterday), 3) AS kw,
       round(CASE WHEN usual IS NOT NULL THEN kw + 3 * error END, 3) AS upper_kw, switched_kw
FROM fitted LEFT JOIN unheard USING (feeder_id)
ORDER BY 1, 2
