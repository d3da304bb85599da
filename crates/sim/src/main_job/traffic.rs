//! Counts the bytes on the air by what they are about, for each segment and for the leader.

use std::cmp::Reverse;
use std::fmt;
use std::time::Duration;

use rustc_hash::FxHashMap;
use xorcast_model::{NodeId, SegmentId};
use xorcast_net::Class;
use xorcast_net::sim::{Part, Subject, Tapped};

use super::topics::{Request, Topic};

/// A box that may be down is polled before it is sent the request.
const UNOPENED: Topic = Topic::Link("probes");
/// A topic is shown if it has this share of some column.
const SHOWN_SHARE: f64 = 0.01;

const UPKEEP: [Part; 4] = [Part::Poll, Part::Status, Part::Acknowledgement, Part::Repair];

/// With whether it is control.
type Line = (Topic, bool);

#[derive(Default)]
pub struct Traffic {
    pub leader: Option<(NodeId, SegmentId)>,
    /// By caller, and then by the number of the call.
    calls: FxHashMap<NodeId, Vec<Option<Request>>>,
    lines: FxHashMap<Line, Count>,
    /// Bytes, and calls from other segments.
    after_close: FxHashMap<(SegmentId, Line), (u64, u64)>,
}

/// Bytes on the wire, unless stated.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
struct Count {
    /// After the close, on the starved segment that had most air, or else on the one that had most control.
    busiest: u64,
    calls_into_busiest: u64,
    /// After the close, and a frame between two segments counts for both.
    everywhere: u64,
    calls_after_close: u64,
    /// Those of them that ask another segment for rows.
    far_calls: u64,
    leader_after_close: u64,
    leader: u64,
    /// On all segments, before the close too.
    window: u64,
    /// Of that, polls, statuses, acknowledgements and repairs.
    upkeep: [u64; 4],
    first_and_last: Option<[Duration; 2]>,
}

impl Traffic {
    /// Only the last window counts.
    pub fn begin_window(&mut self) {
        self.lines.clear();
    }

    pub fn note(&mut self, frame: &Tapped<'_>, since_close: Option<Duration>) {
        let line = (self.topic_of(frame.subject), matches!(frame.class, Class::Control | Class::Consensus));
        let count = self.lines.entry(line).or_default();
        let is_leaders = |(node, segment)| segment == frame.segment && (frame.from == node || frame.to == Some(node));
        let leaders_bytes = if self.leader.is_some_and(is_leaders) { frame.bytes } else { 0 };
        count.leader += leaders_bytes;
        count.window += frame.bytes;
        if let Subject::Call { part, .. } = frame.subject {
            UPKEEP.iter().position(|&it| it == part).inspect(|&at| count.upkeep[at] += frame.bytes);
        }
        let Some(at) = since_close else { return };
        count.leader_after_close += leaders_bytes;
        let (bytes, calls) = self.after_close.entry((frame.segment, line)).or_default();
        *bytes += frame.bytes;
        if let Subject::Call { opening: Some(_), .. } = frame.subject {
            *calls += u64::from(frame.is_far);
            count.calls_after_close += u64::from(!frame.is_far);
            count.far_calls += u64::from(frame.is_far && frame.class == Class::Plain);
        }
        count.first_and_last.get_or_insert([at; 2])[1] = at;
        count.everywhere += frame.bytes;
    }

    fn topic_of(&mut self, subject: Subject<'_>) -> Topic {
        match subject {
            Subject::Link(what) => Topic::Link(what),
            Subject::Spray(service) => Topic::Request(Request::of(service, &[])),
            Subject::Call { caller, id, opening, .. } => {
                let (calls, id) = (self.calls.entry(caller).or_default(), id as usize);
                calls.resize(calls.len().max(id + 1), None);
                opening.inspect(|&(service, request)| calls[id] = Some(Request::of(service, request)));
                calls[id].map_or(UNOPENED, Topic::Request)
            }
        }
    }

    /// That of other segments.
    pub fn add(&mut self, other: &Self) {
        self.after_close.extend(&other.after_close);
        for (&line, more) in &other.lines {
            let count = self.lines.entry(line).or_default();
            count.everywhere += more.everywhere;
            count.calls_after_close += more.calls_after_close;
            count.far_calls += more.far_calls;
            count.leader_after_close += more.leader_after_close;
            count.leader += more.leader;
            count.window += more.window;
            count.upkeep = std::array::from_fn(|at| count.upkeep[at] + more.upkeep[at]);
            let spans = count.first_and_last.into_iter().chain(more.first_and_last);
            count.first_and_last = spans.reduce(|a, b| [a[0].min(b[0]), a[1].max(b[1])]);
        }
    }

    /// From other segments, after the close.
    pub fn calls_into(&self, segment: SegmentId) -> u64 {
        self.after_close.iter().filter(|it| it.0.0 == segment).map(|it| it.1.1).sum()
    }

    pub fn account(&self, busiest: SegmentId) -> Account {
        let with_busiest = |(&line, &count)| {
            let (busiest, calls_into_busiest) = self.after_close.get(&(busiest, line)).copied().unwrap_or_default();
            (line, Count { busiest, calls_into_busiest, ..count })
        };
        let mut lines = Vec::from_iter(self.lines.iter().map(with_busiest));
        lines.sort_by_key(|&((topic, is_control), count)| (!is_control, Reverse(count.busiest), topic));
        Account { busiest: busiest.0, lines }
    }
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Account {
    busiest: u16,
    lines: Vec<(Line, Count)>,
}

impl Account {
    /// After the close.
    pub fn calls_for_far_rows(&self) -> u64 {
        self.lines.iter().map(|it| it.1.far_calls).sum()
    }

    /// From and to whichever box led, in the whole window.
    pub fn leader_bytes(&self, with_listings: bool) -> u64 {
        self.lines.iter().filter(|((topic, _), _)| with_listings || !topic.is_listing()).map(|it| it.1.leader).sum()
    }
}

impl fmt::Display for Account {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let columns = |it: &Count| [it.busiest, it.everywhere, it.leader_after_close, it.leader, it.window];
        let segment = format!("segment {}", self.busiest);
        for (is_control, heading) in [(true, "control, kB after the close"), (false, "bulk, kB after the close")] {
            write!(f, "{heading:30} {segment:>11} {:>11} {:>11}", "all", "leader")?;
            write!(f, " {:>11} {:>11} {:>16}", "its window", "all, window", "poll/sta/ack/rep")?;
            writeln!(f, " {:>8} {:>8} {:>6} {:>6}", "calls", "into it", "first", "last")?;
            let lines = || self.lines.iter().filter(|((_, it), _)| *it == is_control);
            let totals: [u64; 5] = std::array::from_fn(|at| lines().map(|it| columns(&it.1)[at]).sum());
            let kb = |bytes: [u64; 5]| String::from_iter(bytes.map(|it| format!(" {:11}", it.div_ceil(1000))));
            let percent = |parts: [u64; 4], all: u64| {
                String::from_iter(parts.map(|it| format!(" {:2}%", (100 * it / all.max(1)).min(99))))
            };
            for ((topic, _), count) in lines() {
                let shares = columns(count).into_iter().zip(totals).map(|(own, all)| own as f64 / all as f64);
                if shares.into_iter().any(|it| it >= SHOWN_SHARE) {
                    let times =
                        count.first_and_last.into_iter().flatten().map(|it| format!(" {:6.2}", it.as_secs_f64()));
                    writeln!(
                        f,
                        "{topic:30}{} {} {:8} {:8}{}",
                        kb(columns(count)),
                        percent(count.upkeep, count.window),
                        count.calls_after_close,
                        count.calls_into_busiest,
                        String::from_iter(times)
                    )?;
                }
            }
            let upkeep = std::array::from_fn(|at| lines().map(|it| it.1.upkeep[at]).sum());
            writeln!(f, "{:30}{} {}", "in all", kb(totals), percent(upkeep, totals[4]))?;
        }
        Ok(())
    }
}
