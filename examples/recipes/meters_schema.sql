CREATE TABLE meters (
  meter_id     VARCHAR NOT NULL,
  feeder_id    VARCHAR NOT NULL,
  readings_due INTEGER NOT NULL, -- In a quarter hour.
  peak_kw      DOUBLE  NOT NULL  -- The most that it may draw or export.
) WITH (lookup = true);
