# Dashboards on raw readings

## The problem

100 dashboards each asked for one feeder's readings of the open window. The window is too large for a small query, so each was a job: about 2 answers a second in all, and minutes until each had one.

## Options

| Option | Outcome |
|---|---|
| Keep each answer until its input changes | Not built. Every minute's files change all 100, and jobs need a minute for those |
| Ask the box that owns the feeder in the first schedule's rounds | Not built. It works only for that schedule's key and three windows, and owners lack the newest files |
| Send the SQL to the holders, and run its map there | Not built. 50 boxes would plan each query, and a moving `now()` would make what they gave useless for the next |
| **Holders pick out the rows with the values that the query names, and the asked box runs the plan** | Chosen. A holder needs no plan, and what an object has given stays true for any SQL about that feeder |

It is the rule by which volumes are read: every scan of the table lies under a filter that cannot fail and names the values. In a table with a key only tests of key columns lie there, so no replaced row comes back.

Two costs had to go with it, both by calculation for 750 files. Their list is about 100 kB, which at 50 queries a second is twice a segment's air. So it comes in pages that are named by their content, and a box gets only
those that it lacks. And a digest for each chunk would be half as many bytes as the feeder's rows, so a request has only IDs, and the reply one digest over the objects that were read.

At first sight a query at the close could become a job, as other small ones do. But then all dashboards would queue at the gate at once. They wait instead.
At first only those waited that needed new files. The others went on at 138 a second, each with several calls to the leader, and the schedule's result took 4.4 s.
With all of them waiting it took 1.88 s, and 1.85 without dashboards, while they got 133 answers a second. Each is one run on 2 x 25 boxes at 20 Mbit/s.

The benchmark's first run said "wrong answer". It had taken a file in the spool's `.taking` folder for an acknowledged one, and jobs had always been too slow to show that.

## What is left

- A box keeps 24 MiB. That is about 70 average feeders of one window, and more than that on one box are sifted again each time.
- A window of 2,000 boxes has 30,000 files, and its queries are still jobs.
