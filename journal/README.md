# The journal

Each entry records one design decision: the problem, the options with their numbers, the wrong guesses, and the choice. An entry
describes the program as it was then. The [manual](../README.md#manual) describes it now, and the [glossary](../docs/reference/glossary.md) has the words.

[bugs/](bugs) has a file for each bug that was found since 0.4.0: how it showed, its cause, the fix, its test and its cost.
A file has the name of the tester's script, if there was one, and gives any other names under which the bug was found. All testers and second readers were models.
Files and tests under `crates/catalog` that have `state` in their path are those of release 0.5.0 (d9780e5).

## Stated all-clears, and bounded work

| Entry | Finding |
|---|---|
| [Where the time goes](where-the-time-goes.md) | On 2,000 boxes the machines mostly wait: for the log, and for starved segments |
| [2,000 boxes with starved segments](starved-segments.md) | 6 to 9 s, where it was 13 to 48. The worst machine's files and the largest feeders keep it from 5.2 |
| [2,000 boxes under load](large-grid-under-load.md) | A push of all files takes 30 s, and so does a job by hand. A crowd of clients unseated the leader |
| [A late segment does less](late-segments.md) | Missed files and polls doubled a starved segment's air. To reduce its keys elsewhere lost, and its own files now set the time |
| [The way to the pin](way-to-the-pin.md) | The newest files stay unpacked, and a gatherer is left only for silence. A usual listing still took 1.3 s on 2,000 boxes |
| [The instruments](instruments.md) | Starved segments on one machine, a table for each window, and a sampler that lost its core |
| [An ordinary box's work at the close](work-at-the-close.md) | A flat profile: cache misses were cut, and allocators and priorities gained nothing |
| [Dozing through multicast](dozing.md) | The link spent its time waking, so frames that may wait lie in the socket. What is left is calls |
| [An ordinary week](ordinary-week.md) | The check sends a window only once the last is judged, so it goes by windows and not by seconds |
| [A stated all-clear](stated-all-clear.md) | One rule clears a key, by options and results alone |
| [Kept boards](kept-boards.md) | Every box keeps what the log lacks of the warnings, and hands it in |
| [Reading back](read-back.md) | A receiver is up to date only once it has been read, and its clock is not trusted |
| [Long histories](long-histories.md) | Each result is compared once, and an entry has an allowance |
| [Unlisted files](unlisted-files.md) | A late answer repeats the question, and never the work |
| [The order of requests](order-of-requests.md) | A stale copy of a command cannot undo a later one |
| [Checked files](checked-files.md) | Every read of a file without checksums of its own is checked |

## Cells that compute, and warnings

| Entry | Finding |
|---|---|
| [Layers and orders](layers-and-orders.md) | Cells keep rows and results by content, and a job is one order that any leader can repeat |
| [Checking the layers](checking-the-layers.md) | The simulator's oracles and planted bugs for them |
| [From the close to the client](close-to-client.md) | Each step up to the client's last byte, and what was taken off it |
| [Writers beside the crews](writers-beside-the-crews.md) | No part of an output settles before the last file, so the first crews to finish write it, and gather while the others work |
| [The large grid](large-grid.md) | Runs on 2,000 real processes: a collapse, its end, and where the time now goes |
| [Every wait for another box ends](waits-that-end.md) | A box is asked whether its work has moved. Waits for locks and shared answers looked like hangs at first |
| [Stalled segments](stalled-segments.md) | To rebuild a segment's rows kept it down, so it is waited for |
| [Rows of named keys](sifting.md) | Holders pick out one feeder's rows, and the query is no job |
| [The figures of 0.8.0](figures-of-0.8.0.md) | Each run behind the manual's figures, with its commit |
| [Crowds](crowds.md) | Why many segments together collapsed one, and how polls, repairs and pings now yield |
| [Rounds without a barrier](rounds-without-a-barrier.md) | A segment finishes its round whatever becomes of the leader or of the others |
| [Sparse rounds](sparse-rounds.md) | XOR gains little on a minute's files, so rounds are fewer and larger |
| [Homes of keys](homes-of-keys.md) | Tokens forget the half hour, and keys are dealt by the last window |
| [The roofline of the close](roofline-of-the-close.md) | The air sets the time, and what each change took off it |
| [One cut-off](cut-off.md) | Overdue messages replace the soundings, and revisions wait for a backlog |
| [Urgency](urgency.md) | The live window's bulk goes first, on a box and on its segment |
| [Stalls of the link](link-stalls.md) | Its thread waited for the allocator's lock, which heavy work held |
| [No multicast](no-multicast.md) | Each keeper gets only its pack, and r is 1 |
| [Quiet boxes](quiet-boxes.md) | Idle wake-ups, and trimming at 128 MiB |
| [The program's size](program-size.md) | Each unit of compilation had its own copy of the SQL parser's derived code |
| [Warnings](warnings.md) | They are levels with a version, kept by the log, and a sender reads before it writes |
| [An all-clear](all-clear.md) | A key is clear only if all that its answer rests on is known, and the query's plan says what that is |
| [The shipped forecast](forecast-recipe.md) | Each run fits ridge regressions by bands of lead times, on exact sums |
| [Live chains](live-chains.md) | One box runs a chain, over history that every box keeps |
| [Forecasts](forecasts.md) | What lies after the close is pinned apart, so it owes and outdates nothing |
| [Old compressed files](old-compressed-files.md) | A box objects to a possible copy where the older rules cannot |

## Rules in place of guesses, and a steady lead

| Entry | Finding |
|---|---|
| [Rules by name](rules-by-name.md) | One table says which cluster version brought which rule, and stored logs keep the older ones exact |
| [What a load vouches for](load-debts.md) | Only its rows and the times that it states. A withdrawn file is a debt that only a later word pays |
| [Who feeds a table's spools](declared-sources.md) | The table says so, and silent boxes are asked again just before a job |
| [Stated reach](stated-reach.md) | SQL is proved to stay in its window, or its author says how far it reads |
| [Exact or refused](exact-or-refused.md) | Means, zones and the values that a client sends |
| [Merged rows](merged-rows.md) | Rows of one key and version are merged, and conflicts are counted exactly |
| [Conflicts in the log](conflicts-in-the-log.md) | The one gap that a pin gains at its commit |
| [Skipped rows](skipped-rows.md) | Refused rows are judged by window and source, with counts that only rise |
| [Proved streams](proved-streams.md) | No 202 without a witness. No configuration file alone makes Mosquitto keep all |
| [Known shares](known-shares.md) | A missing share of 0 is known: peaks, `--expected`, and meters that move |
| [Confirming tables](confirming-tables.md) | Nothing is final or current after a lost history until an operator says so |
| [Late switches](late-switches.md) | A lookup version that holds from an earlier time |
| [Encrypted backups](encrypted-backups.md) | A key for each file, and keyed names |
| [Moving the lead](moving-the-lead.md) | One rule, evidence from the link's thread, air for consensus, and a quorum of witnesses by segment |
| [Lateness makes no work](lateness-makes-no-work.md) | A first job commits, and a new leader surveys later |
| [Charging for processors](charging-for-processors.md) | The main job in the simulator: its costs, the collapse before and after, and exact replay |

## More boxes, thinner links, and ways in and out

| Entry | Finding |
|---|---|
| [Gathering](gathering.md) | One box of each segment passes its files and receipts to the log, and relays reach all boxes |
| [Manifests](manifests.md) | Seal old listings on their segments, keep fingerprints, and undo a command that misses one |
| [The first runs on 2,000 boxes](first-large-grid.md) | They gave no result until every question to all boxes went by segment, and were slow until a slow cell was no longer asked again and again |
| [Exchange by cell](exchange-by-cell.md) | Delegates, imports and writers keep the leader's and each box's calls from growing with the grid |
| [Health of many segments](health-of-many-segments.md) | A few close segments at full pace, and a rumour that makes the others look for themselves |
| [What a small file costs](fixed-costs.md) | Packs that come together share a file, and lateness that passed for loss had doubled control traffic |
| [Overload that ends](overload-that-ends.md) | Most elections were the leader's own stepping down. Queries wait on the box that was asked |
| [Sparse rows](sparse-rows.md) | A run is a feeder's minute, and only the broadcast needs a list of meters, so the list is a cache and not input |
| [Shared keys](shared-keys.md) | Keys that overlap get one shuffle, as a bet that the census judges, and tasks store their own part of the output |
| [Thin links](thin-links.md) | Stand-ins use what they overheard, outputs wait for their relay, and rounds leave short air to files |
| [Jobs that get only short turns](short-turns.md) | Waves are cut to the time between two closes, so a suspension loses little |
| [Live results](live-results.md) | A live result is an ordinary job that commits nothing. What an island keeps in place of the log |
| [Stricter oracles](stricter-oracles.md) | Excuses that the checks no longer make, and the seeds that fail |
| [Leaving out files](leaving-out-files.md) | A job leaves out what cannot be read, and not its whole segment |
| [Receipts for streams](stream-receipts.md) | The boxes report, and the log decides |
| [Loads, and the collector for MQTT](loads.md) | Files are stored first, and one entry lists them all |
| [Stated spans](stated-spans.md) | Every guess at the readings' pace called some missing file empty, so a load can state its time |
| [What the fixes cost](cost-of-the-fixes.md) | The main job takes a few percent more CPU than in 0.6.0, and the same airtime |
| [Years of results](volumes.md) | Volumes by size and not by month, exact bytes without types, and small queries without the log |
| [Analysts' tools](sql-tools.md) | A catalog without its empty parts, repeatable reads that hold nothing, and what `postgres_fdw` may hand over |

## Upgrades and backups

| Entry | Finding |
|---|---|
| [Two releases at once](two-releases.md) | The log, messages and records follow a cluster version. The engine cannot, so jobs run on the boxes that have the leader's |
| [Backup and restore](backup.md) | One state and its objects by digest, rewritten for the new grid. Working on all segments at once made both four times as fast |
| [Surviving a segment](surviving-a-segment.md) | k + 2 shards on one partner segment, placed and repaired by the rule that lookup tables and volumes share |

## A catalog of facts

| Entry | Finding |
|---|---|
| [Input as facts](input-as-facts.md) | Keep each file's facts once, sum one function of them, and ask where a file may be a copy. It replaces *Equal files* and *Mended copies* |
| [Staleness](staleness.md) | Comparing what a result read with what there is needs no marks, positions or limit of 1,000 windows. It replaces *Since the pin* |
| [Primary keys](primary-keys.md) | Only rows can say which are copies. Dropping them above each scan costs the main job little, and a plain sum its combining |
| [Ways in](ways-in.md) | A folder is a source only once someone says so, and a write-off asks the keepers first |
| [A naive twin](naive-model.md) | A second implementation, compared after every step, found wrong final results. It cannot find a rule that is wrong in both |
| [A format that can grow](growing-format.md) | CBOR with numbered fields costs a tenth more idle airtime, and needs no second set of types |
| [Upgrading the log](upgrading-the-log.md) | Voters stop at different entries, so an ordinary election settles the end, and all convert at one entry |
| [Converting the old state](migration.md) | Replay under the old rules and copy the facts. What the old state left open becomes a doubt |

## Mending 0.4.0

| Entry | Finding |
|---|---|
| [Rules of the log](log-rules.md) | A rule changes at an entry of its own, so that old entries replay to the state that they gave |
| [Since the pin](since-the-pin.md) | Row counts cannot tell whether a result holds a withdrawn file |
| [Forced recovery](forced-recovery.md) | One function decides from a survey, before anything is written |
| [Equal files](equal-files.md) | Where the same bytes on two boxes may be a copy, neither is dropped and the operator is asked |
| [Mended copies](mended-copies.md) | Names and counts cannot tell a mended copy, so its rows do, or the operator is asked |
| [Leads about the log and the API](leads-about-the-log-and-the-api.md) | What reading had suggested, and what each came to on the real program |
| [Trials of SQL](trials-of-sql.md) | No count of tokens bounds planning, so a child process tries each statement |
| [A query's memory](query-memory.md) | Counting each thread's allocations tells whose memory it is |

## Coding and the shuffle

| Entry | Finding |
|---|---|
| [Placement](placement.md) | Code within one segment, with a resolvable design. Padding streams as the papers do loses 12 to 16% |
| [Choosing r](choosing-r.md) | No one r suits all grids, so a fitted cost model picks it. Flash wear stops the main job at 5 |
| [Waves](waves.md) | Small whole shuffles, and pulls for whatever they miss, take the place of a mechanism for each fault |
| [Latency and load](latency-and-load.md) | Load follows the formula to 3%. Starting at once and waiting for all boxes both lose |
| [Idle air](idle-air.md) | Pulling during the map and cheap verdicts on stragglers help. Shrinking the last waves does not |
| [Who is late](lateness.md) | One record and one rule in the link, with pings to the last few boxes, take half a second off a job with faults |
| [Fixed durations](timers.md) | Every timer from the close to the commit, and why it is there |
| [Sorting](sorting.md) | Storing large results during the shuffle starves it, so they wait for its end |
| [Standing jobs](standing-jobs.md) | Most of a window's work can be done before its close, as caches under the one job path. Boxes that keep what they overhear make stand-ins cheap |
| [The slowest window](slowest-window.md) | Of 202 windows, the slowest had a split vote, or a machine that was slow as a whole |
| [CPU at the close](cpu-at-the-close.md) | Fresh pages cost ingest more than arithmetic. The reduce is bound by its work for each run, not for each row |
| [Borrowing](borrowing.md) | A query that is planned from another's map can reduce its kept rows, so ten schedules cost the airtime of one |
| [Left-out members](left-out-members.md) | A put that goes on without a busy box splits a cell's batches, and every job pays. Only urgent puts may |
| [Larger loads](larger-loads.md) | Ten times the rows broke four limits that suited the usual load. With many boxes, pulls grow faster than the work |

## Files and SQL

| Entry | Finding |
|---|---|
| [Reading files](file-reader.md) | Our CSV reader takes under half of Arrow's time. Where a file is ambiguous, it is refused |
| [The column codec](column-codec.md) | Runs of one series and minute take 2.4 bytes a row, and pass through the map undecoded |
| [Stages](stages.md) | A second shuffle costs nine times the first, so the planner coarsens keys to avoid one |
| [Reduce operators](reduce-operators.md) | Reducing on runs takes about a hundredth of the CPU of DataFusion's operators on the main job |
| [Small answers](small-answers.md) | Drop rows in the map where the answer cannot need them, and then map only once |
| [Lookup joins](lookup-joins.md) | Adding a lookup's values to the heads of runs makes the join cost no airtime |
| [Exact sums](exact-sums.md) | Compensated sums pass on ordinary data and still depend on order. Fixed-point limbs do not |
| [The same bytes](same-bytes.md) | Break ties by the columns that are read, and allow one zero and one NaN |
| [Times and subqueries](sql-times-and-subqueries.md) | A sweep against DuckDB found silent wrong answers. All times now count microseconds |
| [DataFusion 56](datafusion-56.md) | Its later fixes and its own tests showed wrong answers that the reference run shares, and our generator had missed |
| [A job's own window](own-window.md) | With a lookback, SQL must know where its window begins, or a register's windows do not add up |
| [Time zones](time-zones.md) | The rules are bundled and are part of a stage's key, so boxes that differ cannot share a job |
| [Queries](queries.md) | A query is a job that is forgotten. Each window notes where its late rows belong, so `WHERE` can choose windows |
| [Results as tables](results-tables.md) | Parse the outputs for each job that reads them, and store nothing twice |

## Collectors and schedules

| Entry | Finding |
|---|---|
| [Missing readings](missing-readings.md) | Earlier counts estimate a feeder's missing share to half a point, but no share bounds the error in load. Its marks and gaps gave way to receipts |
| [Receipts](receipts.md) | No rule on timestamps can tell that a window is whole. The collector's list of digests can |
| [A collector's silence](collector-silence.md) | An open input is no proof that meters are heard, so a long pause forfeits the receipt |
| [History in a spool](history-files.md) | A file of old rows is read in passes, beside live files and in bounded memory |
| [Priorities](priorities.md) | Suspending lower jobs is not enough: what they have begun must run on threads that yield |
| [Deadlines](deadlines.md) | A segment that is up and of no use did more harm than a dead one. Timing every route finds it, and the hard case has the leader on it |
| [The ordinary day](ordinary-day.md) | With a dozen boxes always faulty, the worst windows came from a fixed wait before rebuilding batches |
| [The console](console.md) | Show the newest window, and order short feeders by their fall in load as well as their share |

## Storage and the log

| Entry | Finding |
|---|---|
| [Erasure shards](erasure-shards.md) | Every box works out its shard from the one broadcast, so surviving any 12 losses needs no more airtime |
| [Flash](flash.md) | Keeping the r copies in memory halves the writes, and is safe once they spill and are not dropped. Old windows pay for it |
| [Spreading outputs](spreading-outputs.md) | Two segments in turn keep each result, so the fullest box has 1.11 times the mean |
| [Confirmed copies](confirmed-copies.md) | A listed copy is not a copy. Generations make it cheap to ask the boxes |
| [The replicated log](replicated-log.md) | A box cannot detect an old disk, so every restarted voter catches up before it votes |
| [The log's identity](log-identity.md) | If only voters know what was committed, old disks can give an ID two outputs. So every box is a witness |
| [Elections](elections.md) | A candidate that says it is still at work replaces timeouts, on fast flash and slow |

## The link

| Entry | Finding |
|---|---|
| [The transfer protocol](transfer-protocol.md) | One datagram protocol with no handshake. XOR parity beat Reed-Solomon once CPU was counted |
| [Flow control](flow-control.md) | A calendar that every box copies fills a segment, and depends on no one box |
| [Poor links](poor-links.md) | The link can adapt to thin, long, narrow and lossy paths with nothing to set |
| [Limits on multicast](multicast-limits.md) | Roll calls pass a switch's storm control, so only a trial of multicast against unicast shows it |
| [Credentials](credentials.md) | A signed roster, sealed to each box, gets new keys to all but the stolen one |

## One box, and one machine

| Entry | Finding |
|---|---|
| [Crates and state machines](structure.md) | The spool needed a crate under it, not a wide trait. A stage is decided without a clock or a socket |
| [The memory budget](memory-budget.md) | Staying under 512 MiB took small indexes, one parse at a time, and caches that yield to the resident size |
| [The allocator](allocator.md) | mimalloc saves no CPU in all, and holds about twice the memory of glibc |
| [The local cluster](local-cluster.md) | It needs no daemon and no search for ports. Clients hedge in place of timing out |
| [Overload](overload.md) | 400 boxes run on one machine if the input is paced, and no timeout answers load with more load |

## Checking and measuring

| Entry | Finding |
|---|---|
| [Simulation](simulation.md) | Passing meant little until faults were aimed at a job's phases, and planted bugs measured the checks |
| [Outside checks](outside-checks.md) | Records of real clients, on separate machines, found broken promises that one machine had not shown |
| [A second reading of the file reader](second-reading-of-files.md) | One property test was flaky and too wide. 38 of 42 newer tests fail on the reader of 0.4.0 |
| [The fault checks of 0.5.0](fault-checks.md) | The checks that had failed were run again. Two faults were the oracle's, and two more were mended. Under heavy loss a job can still be slow |
| [The checks of 0.6.0](checks-of-0.6.0.md) | Power cuts on three machines lost nothing. A tester found five bugs in the new ways in |
| [Fuzzing](fuzzing.md) | It found a request that ran twice, and writes that were lost after a forced recovery |
| [What we rely on](what-we-rely-on.md) | Reading the code beside its libraries' contracts found faults that no test had |
| [A day on the grid](soak.md) | Resident memory hides leaks, so the soak run judges what is allocated. Its past runs are here |
| [After a storm](after-a-storm.md) | Segments that return with a backlog are busy, and soundings take them for poor ones. [Poor segments](poor-segments.md) mends that |
| [The standing clock](standing-clock.md) | A table for each window lets fixed files time a schedule from its close |
| [The race against Spark](spark-race.md) | On segments that the kernel caps, a cold job was over 20 times as fast as on tuned Spark, at the median |
| [The first working commit](baseline.md) | The baseline for later speed: 11 s on the quarter grid with 12 faults |
| [The figures of 0.4.0 to 0.7.0](figures-of-0.4.0-to-0.7.0.md) | What the manual gave for those releases |
| [The figures of 0.3.0](figures-of-0.3.0.md) | A job that starts at the close took 10.6 s on the full grid, 78% of it airtime |

## Mending 0.6.0

- [The first sound reading is the file](first-reading.md)
- [What a follower copies](followers.md)
- [Histories of real rows](histories-of-rows.md)
- [How far a schedule looks back](lookbacks.md)
- [What the loss of each command does](lost-histories.md)
- [News that a box has missed](missed-news.md)
- [One reader for every way in](one-reader.md)
- [What time counts towards giving up](patience.md)
- [Which segments are poor](poor-segments.md)
- [Handing held rows on](stream-hand-over.md)
- [How far a stream has come](stream-watermark.md)
- [What counts as lost](what-is-lost.md)
- [A CI that can be run twice](ci.md)
