CREATE TABLE readings (
  meter_id VARCHAR, ts TIMESTAMP, kw DECIMAL(9, 3),
  PRIMARY KEY (meter_id, ts)
) WITH (window_seconds = 60, lateness_seconds = 0, silence_seconds = 300);
