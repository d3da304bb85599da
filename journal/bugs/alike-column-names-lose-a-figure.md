# Two columns became one annotation

**Found by.** An independent tester (a model).

**How it showed.** Greek names of one length, or `kw - rating_kw` and `kw / rating_kw`, lost a figure at Alertmanager (also `figures-overwrite-each-other`).

**Cause.** Every other character became `_`.

**Fix.** Names that would meet are escaped as Prometheus does it. Others stay as they were.

**Test.** `no_figure_takes_the_place_of_another` in `crates/warn/src/send/alertmanager.rs`.

**Cost.** Such names are hard to read.
