# What the console puts first

## The problem

Trying 0.3.0's console in a browser showed two ways to mislead an operator. It showed the last job submitted, which after an
outage is the oldest window, and after an analyst's query is that query. And it flagged a feeder only from a missing share of
1%, so one that showed 30 kW for 430 looked whole, and fell off the end of a list of 100.

## Which result

| Option | Verdict |
|---|---|
| The newest committed job that has a schedule | Still the oldest window during a catch-up, and any schedule's |
| `/v1/result` at each refresh | Right, but it says nothing of later windows that have no result |
| The first schedule's newest slot with a result | Chosen. The page fetches the slots anyway, and they tell what is overdue |

Slots reach back 24 windows. Beyond that the page shows no result, which is better than one six hours old. Without a schedule it
shows none either, since nothing tells the main query from any other.

## Which feeders

Dropping the threshold is not enough. The test has 150 feeders that each lack 10% of their readings and 10% of their load, and one that
lacks 0.42% of its readings and 93% of its load. By share that one is last of 152, on the second page. By value it would be
found only if what is left of it happened to be large. Ordered by the larger of its share and its fall since the last final window, it is
second, after a feeder that has no row. The fall only orders feeders that are short: a whole feeder's load may really drop.

That costs one more output, fetched only when some feeder is short. The price of having no threshold is that a feeder whose
count wavers by a reading is flagged. Such feeders sink to the end of the flagged ones.

A feeder whose large meter was missing from all the windows that it is judged by has no share. For a provisional result the server
then says "unknown", and the page flags that. For a final one nothing can tell.

## Staying true while a box is silent

The old page waited for the output inside its refresh, with no timeout, and warned only when a request failed: after 22 s, or
never. A shorter timeout would have made the page useless on a busy segment. So the warning and the giving up are apart: the page
dims after 2 s and goes on waiting, and a request ends after 20 s without a byte, however long its body is. Outputs load beside the
refresh, into a record of the job that asked, so a late answer cannot land under another heading.

## Redrawing

Parts were rebuilt whenever their data changed, and a waiting window's time changes at every refresh, so the keyboard lost its
place every 3 s. Putting the focus back would mend that one case, and leave open lists, selections and scrolling. `draw` instead
changes only the nodes that differ, in 50 lines. A library would be the console's first outside file.
