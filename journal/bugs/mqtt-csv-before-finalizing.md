# CSV over MQTT ignored its table's options until an upgrade was finalized

**Found by.** Reading.

**How it showed.** A footer was stored as a reading.

**Cause.** The box might go back to 0.6.0, which reads only messages that the collector has cut into rows.

**Fix.** The collector leaves both forms. The whole one is a hidden file, which 0.6.0 passes over, and this release reads in place of the other.

**Test.** `test_a_footer_is_no_reading_before_an_upgrade_is_finalized` in `tests/streams/ways_in_check.py`.

**Cost.** A second sync for each batch with CSV, until the upgrade is finalized. Hidden files that 0.6.0 leaves go at the collector's next start.
