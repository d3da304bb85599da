# Sparse rows

**Chosen:** a run is one feeder's minute, sorted by meter. The format is in [docs/formats.md](../docs/formats.md).
