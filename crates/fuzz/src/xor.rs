//! The XOR decoder, given any wants, and its packets in any order among others that are in no schedule.

use xorcast_coding::{Decoder, Layout, Schedule, SideInformation, Want, encode, members_of};
use xorcast_model::Design;

struct Streams(Vec<Vec<u8>>);

impl SideInformation for Streams {
    fn stream(&self, stream: u32) -> &[u8] {
        &self.0[stream as usize]
    }
}

pub fn run(input: &[u8]) {
    let [r, members, packet_bytes, count, rest @ ..] = input else { return };
    for design in [Design::Subsets { r: *r }, Design::Resolvable { r: *r }] {
        if let Some(layout) = Layout::new(design, usize::from(*members)) {
            let holders = layout.holders(layout.batch_of_slot(u32::from(*count) << 24));
            assert!(holders.count_ones() == u32::from(*r) && holders & !layout.holding() == 0);
        }
    }
    let (wants, arrivals) = rest.as_chunks::<3>().0.split_at((rest.len() / 3).min(usize::from(*count)));
    let want = |&[receiver, holders, bytes]: &[u8; 3]| {
        let receiver = receiver % 8;
        Want { receiver, holders: (holders & !(1 << receiver)).into(), bytes: bytes.into() }
    };
    let wants: Vec<_> = wants.iter().map(want).filter(|want| want.holders != 0).collect();
    let content = |(stream, want): (u32, &Want)| (0..want.bytes).map(|at| (at * 7 + stream * 31) as u8).collect();
    let streams = Streams((0..).zip(&wants).map(content).collect());
    let schedule = if r & 1 == 0 { Schedule::coded(&wants) } else { Schedule::plain(&wants) };
    let transmissions: Vec<_> = members_of(0xff).map(|sender| encode(&schedule, sender, &streams)).collect();
    let packet_bytes = usize::from(*packet_bytes) + 1;

    let mut decoder = Decoder::new(&schedule, &wants, 0, packet_bytes);
    for &[sender, index, len] in arrivals {
        let sent = transmissions.get(usize::from(sender)).and_then(|it| it.chunks(packet_bytes).nth(index.into()));
        match sent {
            Some(packet) => _ = decoder.accept(&schedule, &streams, sender, index.into(), &mut packet.to_vec()),
            None => {
                let index = usize::from(index) << (len % 64 % usize::BITS as u8);
                let is_sent = index < schedule.transmission_bytes(sender).div_ceil(packet_bytes);
                assert!(is_sent || !decoder.accept(&schedule, &streams, sender, index, &mut vec![0; len.into()]));
            }
        }
    }
    for gap in decoder.gaps(&schedule) {
        decoder.fill(&gap, &streams.stream(gap.stream)[gap.span.start as usize..gap.span.end as usize]);
    }
    for (stream, _) in (0..).zip(&wants).filter(|(_, want)| want.receiver == 0) {
        assert!(decoder.stream(stream) == streams.stream(stream));
    }
}

pub fn seeds() -> Vec<Vec<u8>> {
    vec![vec![2, 6, 15, 3, 0, 0b110, 40, 1, 0b101, 50, 2, 0b011, 60, 1, 0, 0, 2, 1, 0, 9, 0, 16]]
}
