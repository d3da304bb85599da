//! InfluxDB's line protocol. The measurement is the table, and tags and fields are columns.

use std::collections::BTreeMap;

use bytes::Bytes;
use chrono::TimeZone;
use xorcast_model::engine::{EngineError, Result};
use xorcast_model::writes::Refusals;

use super::line_syntax::{Line, Value, lines, unescaped};
use super::records::{Format, Records};
use crate::options::{Options, TimeFormat};
use crate::read::local_time::clock;
use crate::read::time::Times;
use crate::{SECOND_US, excerpt};

const MEASUREMENTS_MAX: usize = 256;

#[derive(Clone)]
pub struct Lines {
    pub body: Bytes,
    pub measurement: String,
    pub tick_ns: i64,
    pub old_through_unix_ms: Option<i64>,
}

pub fn measurements(body: &[u8]) -> Result<BTreeMap<String, Refusals>> {
    let mut all = BTreeMap::<_, Refusals>::new();
    for line in lines(body) {
        let name = line.measurement();
        let place = || format!("line {}, measurement {}", line.number, excerpt(name));
        all.entry(String::from_utf8_lossy(name)).or_default().add(place);
        if all.len() > MEASUREMENTS_MAX {
            return Err(EngineError::Memory(format!("a write may have {MEASUREMENTS_MAX} measurements")));
        }
    }
    Ok(all.into_iter().map(|(name, lines)| (name.into_owned(), lines)).collect())
}

pub fn garbled_lines(body: &[u8], measurements: &[String]) -> u64 {
    let is_other = |line: &Line| measurements.iter().all(|it| it.as_bytes() != line.measurement());
    lines(body).filter(|line| is_other(line) && syntax_problem(line).is_some()).count() as u64
}

pub fn syntax_problem(line: &Line) -> Option<String> {
    match str::from_utf8(line.text) {
        Err(_) => Some("it is not UTF-8".into()),
        Ok(_) => (!line.is_sound).then(|| format!("{} is not `table,tag=value field=value time`", excerpt(line.text))),
    }
}

impl Format for Lines {
    fn cut(&self, records: &mut Records) -> Result<()> {
        records.time_options.timestamp_format = TimeFormat::parse(TimeFormat::UNIX_NS).ok();
        for line in lines(&self.body).filter(|line| line.measurement() == self.measurement.as_bytes()) {
            match syntax_problem(&line).map_or_else(|| self.fill(records, &line), Err) {
                Ok(()) => records.keep(line.number)?,
                Err(problem) => records.refuse(line.number, problem),
            }
        }
        Ok(())
    }
}

impl Lines {
    fn fill(&self, records: &mut Records, line: &Line) -> std::result::Result<(), String> {
        const IN_NAMES: &[u8] = b",= ";
        let (time_column, mut own_time) = (records.table.time_column().unwrap_or_default(), None);
        let is_old = self.old_through_unix_ms.is_some_and(|through| {
            let ticks = line.parse(|_, _| ()).and_then(|it| str::from_utf8(it).ok()?.parse::<i64>().ok());
            ticks.is_some_and(|it| i128::from(it) * i128::from(self.tick_ns) / 1_000_000 <= through.into())
        });
        let time = line.parse(|name, value| {
            let find = if matches!(value, Value::Tag(_)) { Records::tag_column } else { Records::column };
            let Some(column) = find(records, &unescaped(name, IN_NAMES)) else { return };
            let text = match value {
                Value::Tag(text) => {
                    records.has_doubled_backslash |= text.windows(2).any(|it| it == br"\\");
                    unescaped(text, if is_old { b",= \\" } else { IN_NAMES })
                }
                Value::String(text) | Value::Number(text) => unescaped(text, b"\"\\"),
                Value::Boolean(flag) => if flag { "true" } else { "false" }.into(),
            };
            match value {
                _ if column == time_column => own_time = Some(text),
                Value::Number(_) => records.set_number(column, &text),
                _ => records.set_text(column, &text),
            }
        });
        let time = time.filter(|it| !it.is_empty());
        let time = time.ok_or("it has no time, so it would count twice if it were sent again")?;
        let ticks: i64 = String::from_utf8_lossy(time).parse().map_err(|_| "its time is out of range")?;
        let unix_ns = i128::from(ticks) * i128::from(self.tick_ns);
        if let Some(own) = own_time.filter(|own| !is_same_second(own, unix_ns, &records.table.options)) {
            let own = excerpt(own.as_bytes());
            return Err(format!(
                "its time is not the {own} that it has for the time column; make that the line's time"
            ));
        }
        records.set_word(time_column, itoa::Buffer::new().format(unix_ns));
        Ok(())
    }
}

fn is_same_second(text: &str, unix_ns: i128, options: &Options) -> bool {
    let unix_s = unix_ns.div_euclid(1_000_000_000);
    // A count since 1970, in any unit.
    if text.starts_with(&unix_s.to_string()) {
        return true;
    }
    let Ok(reading) = Times::new(options).timestamp(text.as_bytes()) else { return false };
    let local = options.time_zone.filter(|_| reading.offset_s.is_none());
    let instants = match local.map(|zone| zone.from_local_datetime(&clock(reading.clock_us))) {
        Some(both) => [both.earliest(), both.latest()].map(|it| it.map(|it| it.timestamp_micros())),
        None => [Some(reading.instant_us()), None],
    };
    instants.into_iter().flatten().any(|instant_us| i128::from(instant_us.div_euclid(SECOND_US)) == unix_s)
}
