# The program of 0.7.0 prints an answer with conflicts as final

**Found by.** Reading.

**Cause.** Conflicts show only at a query's commit. That program prints the notices that it got at the start, and then fetches the output with the job's own `provisional`.

**Not mended.** The grid could only refuse that fetch. But it is, byte for byte, that of a client which has read `provisional` and accepts it, as the manual tells clients of `/v1/queries` to do.
Neither sends a version. So no rule in the grid can stop the one and serve the other. The programs since 0.8.0 say so.
