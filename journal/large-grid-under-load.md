# 2,000 boxes under a job by hand, a push of all files, and overload

## The questions

With 0.8.0 a job by hand never ended on 2,000 boxes, and a push of all 30,000 files stalled the log. Their causes were mended on grids of up to 300 boxes.
But the calls of such a job grow with the square of the segments, and the listings of a push all meet at one leader, so one machine cannot show whether that was all.

1. Does a push of all files end, and in what time? Does a leader change?
2. The same for a job by hand over that window, with the plain shuffle and the coded one.
3. With files 4 s apart, how long after the last does the window become final?

Each takes 40 machines of 8 cores. Fewer cores would measure only their lack.
