CREATE TABLE readings (
  ts        TIMESTAMP NOT NULL,
  meter_id  VARCHAR   NOT NULL,
  rev       INTEGER   NOT NULL,
  kw        DECIMAL(9, 3),
  kvar      DECIMAL(9, 3),
  volts     DECIMAL(6, 1)
);
