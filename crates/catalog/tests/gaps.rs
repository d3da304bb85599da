//! When a window that a box has marked is still not final. Windows last 900 s, and the box first feeds at time 0.

use std::ops::Range;

use xorcast_catalog::*;
use xorcast_model::*;

const NODE: NodeId = NodeId(0);
const STEADY: u32 = 30;
const SPARSE: u32 = 899;

struct Spool(State);

fn window(index: i64) -> Window {
    Window { start_unix_s: index * 900 }
}

impl Spool {
    fn unopened() -> Self {
        let mut this = Self(State::default());
        this.apply(Command::CreateTable { name: "t".into(), definition: "t".into(), is_lookup: false, by: at(0) });
        this.apply(Command::AdoptDoubts);
        this
    }

    fn new() -> Self {
        let mut this = Self::unopened();
        this.open(1, Window::EARLIEST, 0);
        this
    }

    fn apply(&mut self, command: Command) -> Applied {
        self.0.apply(command).unwrap()
    }

    fn open(&mut self, id: u64, marked_through: Window, unix_s: i64) {
        let life = SpoolLife { id, marked_through };
        self.apply(Command::OpenSpool { table: "t".into(), node: NODE, window_s: 900, life, by: at(unix_s) });
    }

    fn read(&mut self, seconds: Range<i64>, silence_s: u32) {
        let (window, name, unix_ms) =
            (Window::containing(seconds.start, 900), format!("{seconds:?}"), seconds.end * 1000);
        let file =
            File { node: NODE, segment: SegmentId(0), name, content: Digest::default(), rows: 1, objects: vec![] };
        let spans = vec![Span { seconds, silence_s_max: [silence_s; 2] }];
        self.apply(Command::AddSpooledFile { table: "t".into(), window, file, spans, unix_ms });
    }

    fn mark(&mut self, index: i64) {
        self.apply(Command::Mark {
            table: "t".into(),
            node: NODE,
            through: window(index),
            refused: vec![],
            unix_ms: 0,
        });
    }

    fn end(&mut self, index: i64) {
        self.apply(Command::NoteMarker { table: "t".into(), node: NODE, window: window(index) });
        self.mark(index);
    }

    fn declare_lost(&mut self, window: Option<Window>) -> Applied {
        self.apply(Command::DeclareLost { table: "t".into(), node: NODE, window, by: at(0) })
    }

    /// Among the windows from -2 to the last mark.
    fn provisional(&self) -> Vec<i64> {
        let last = self.0.feeds("t")[&NODE].marked_through.unwrap().start_unix_s / 900;
        (-2..=last).filter(|&index| !self.0.gaps(&["t".into()].into(), &[window(index)].into()).is_empty()).collect()
    }

    fn gaps(&self) -> Vec<(i64, i64)> {
        self.0.feed_gaps("t").into_values().flatten().map(|gap| (gap.seconds.start, gap.seconds.end)).collect()
    }
}

fn at(unix_s: i64) -> Stamp {
    Stamp { who: "test".into(), unix_ms: unix_s * 1000 }
}

#[test]
fn a_collector_that_was_down_leaves_a_gap_which_files_fill_in_any_order() {
    let mut spool = Spool::new();
    [0..600, 620..900, 900..1000, 2800..3600].into_iter().for_each(|seconds| spool.read(seconds, STEADY));
    spool.mark(3);
    assert_eq!((spool.provisional(), spool.gaps()), (vec![1, 2, 3], vec![(1000, 2800)]));
    spool.read(2700..2800, STEADY);
    spool.read(1400..1401, SPARSE);
    spool.read(1800..2700, STEADY);
    assert_eq!(spool.provisional(), [1], "one late correction is not the readings around it");
    spool.read(1000..1800, STEADY);
    assert!(spool.provisional().is_empty() && spool.gaps().is_empty());
}

#[test]
fn a_first_window_that_is_begun_half_way_is_provisional_and_earlier_ones_are_not() {
    let mut spool = Spool::new();
    spool.read(400..900, STEADY);
    spool.mark(0);
    assert_eq!((spool.provisional(), spool.gaps()), (vec![0], vec![(0, 400)]));
    assert!(spool.0.feed_gaps("t")[&NODE][0].is_initial);
    spool.read(-1500..-1400, STEADY);
    assert_eq!((spool.provisional(), spool.gaps()), (vec![-2, 0], vec![(-1800, -1500), (-1400, -900), (0, 400)]));
    assert_eq!((spool.declare_lost(None), spool.provisional()), (Applied::Changed, vec![]));
}

#[test]
fn slow_meters_need_a_reading_or_a_marker_in_every_window() {
    let mut spool = Spool::new();
    [450, 1350, 2250].into_iter().for_each(|second| spool.read(second..second + 1, SPARSE));
    [2, 3, 5].into_iter().for_each(|index| spool.end(index));
    assert_eq!(spool.provisional(), [4]);
}

#[test]
fn markers_do_not_cover_what_was_lost_with_a_new_spool_or_an_old_copy() {
    for (id, marked, expected) in [(1, 1, vec![]), (2, -1, vec![2]), (1, 0, vec![2])] {
        let mut spool = Spool::new();
        spool.end(0);
        spool.end(1);
        spool.read(1800..1801, SPARSE);
        spool.open(id, window(marked), 2300);
        spool.read(2340..2341, SPARSE);
        spool.end(2);
        spool.end(3);
        assert_eq!(spool.provisional(), expected);
    }
}

#[test]
fn a_spool_that_is_lost_before_its_first_file_leaves_a_gap() {
    let mut spool = Spool::new();
    spool.open(2, Window::EARLIEST, 500);
    spool.read(540..541, SPARSE);
    spool.end(0);
    assert_eq!((spool.provisional(), spool.0.feed_gaps("t")[&NODE][0].is_initial), (vec![0], false));
}

#[test]
fn a_new_spool_that_lost_nothing_needs_no_admin() {
    let mut spool = Spool::new();
    spool.read(0..300, STEADY);
    spool.open(2, Window::EARLIEST, 800);
    spool.read(300..900, STEADY);
    spool.mark(0);
    assert!(spool.provisional().is_empty());
}

#[test]
fn declaring_a_gap_lost_says_nothing_of_later_ones() {
    let mut spool = Spool::new();
    spool.read(0..100, STEADY);
    spool.read(1000..1100, STEADY);
    assert_eq!((spool.declare_lost(Some(window(0))), spool.gaps()), (Applied::Changed, vec![(900, 1000)]));
    assert_eq!([spool.declare_lost(None), spool.declare_lost(None)], [Applied::Changed, Applied::Unchanged]);
    spool.read(1200..1800, STEADY);
    spool.mark(1);
    assert_eq!(spool.provisional(), [1]);
}

#[test]
fn a_feed_from_before_spans_goes_on_unless_its_spool_is_new() {
    for (life, expected) in
        [(SpoolLife::UNRECORDED, vec![]), (SpoolLife { id: 1, marked_through: window(-9) }, vec![1])]
    {
        let mut spool = Spool::unopened();
        spool.apply(Command::StartFeeding { table: "t".into(), node: NODE, from: Window::EARLIEST });
        spool.mark(0);
        spool.open(life.id, life.marked_through, 1300);
        spool.read(1260..1800, STEADY);
        spool.mark(1);
        assert_eq!(spool.provisional(), expected);
    }
}

#[test]
fn an_expired_window_is_not_taken_for_an_empty_one_and_its_gaps_are_forgotten() {
    let mut spool = Spool::new();
    [0..100, 200..900, 900..1800, 1800..2700].into_iter().for_each(|seconds| spool.read(seconds, STEADY));
    spool.mark(2);
    spool.apply(Command::Expire { now_unix_ms: 2_000_000, default_retention_s: 10 });
    assert_eq!((spool.provisional(), spool.gaps()), (vec![0, 1], vec![]));
}

#[test]
fn a_box_that_has_not_answered_the_roll_owes_only_windows_that_none_had_marked() {
    let mut spool = Spool::new();
    let roll = |presumed: &[u16], without: &[u16]| {
        let [presumed, without] = [presumed, without].map(|nodes| nodes.iter().copied().map(NodeId).collect());
        Command::RollCall { table: "t".into(), presumed, without }
    };
    spool.end(0);
    spool.apply(roll(&[1], &[]));
    spool.end(1);
    assert_eq!(spool.provisional(), [1]);
    // An answer that is out of date excuses no box that has opened its spool.
    spool.apply(roll(&[], &[0, 1]));
    spool.apply(roll(&[1], &[]));
    assert_eq!((spool.provisional(), spool.0.feeds("t").len()), (vec![], 1));
}

#[test]
fn resending_part_of_a_loss_leaves_the_rest_missing_however_short() {
    let (first, second, third, live) = (300..320, 320..340, 340..360, 360..900);
    for resent in [[&live, &second, &first], [&live, &first, &second], [&first, &second, &live]] {
        let mut spool = Spool::new();
        spool.read(0..300, STEADY);
        spool.open(2, Window::EARLIEST, 360);
        resent.into_iter().for_each(|seconds| spool.read(seconds.clone(), STEADY));
        spool.mark(0);
        assert_eq!(spool.gaps(), [(340, 360)]);
        spool.read(third.clone(), STEADY);
        spool.read(920..1800, STEADY);
        spool.mark(1);
        assert_eq!(spool.provisional(), [], "once it is filled, silences are ordinary again");
    }
}

#[test]
fn a_file_that_was_overtaken_and_then_lost_is_no_ordinary_silence() {
    let mut spool = Spool::new();
    spool.read(0..880, STEADY);
    spool.read(900..910, STEADY);
    spool.open(2, Window::EARLIEST, 910);
    spool.read(910..1800, STEADY);
    spool.mark(1);
    assert_eq!((spool.provisional(), spool.gaps()), (vec![0], vec![(880, 900)]));
    spool.read(880..900, STEADY);
    assert_eq!(spool.provisional(), []);
}

#[test]
fn a_silence_that_was_vouched_for_stays_ordinary_after_a_loss() {
    let mut spool = Spool::new();
    spool.read(0..880, STEADY);
    spool.read(900..910, STEADY);
    spool.mark(0);
    spool.open(2, Window::EARLIEST, 910);
    spool.read(910..1800, STEADY);
    spool.mark(1);
    assert_eq!(spool.provisional(), []);
}

#[test]
fn a_marker_covers_neither_an_earlier_loss_nor_a_gap_that_a_lost_spool_was_to_fill() {
    let mut spool = Spool::new();
    spool.read(0..300, STEADY);
    spool.read(900..1000, STEADY);
    spool.mark(0);
    spool.open(2, Window::EARLIEST, 1500);
    spool.read(1500..2700, STEADY);
    spool.mark(2);
    spool.open(3, Window::EARLIEST, 2700);
    (0..2).for_each(|index| spool.end(index));
    assert_eq!((spool.provisional(), spool.gaps()), (vec![0, 1], vec![(300, 900), (1000, 1500)]));
}
