CREATE TABLE meters (meter_id VARCHAR NOT NULL, feeder_id VARCHAR, tariff VARCHAR, installed DATE, solar BOOLEAN) WITH (lookup = true);
