CREATE TABLE meters (
  meter_id  VARCHAR NOT NULL,
  feeder_id VARCHAR NOT NULL
) WITH (lookup = true);
