//! Names for what boxes say to each other.

use std::fmt;

use xorcast_net::Service;

const LOG: u8 = 16;
const CATALOG: u8 = 17;
const RELAY: u8 = 9;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Topic {
    Link(&'static str),
    Request(Request),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Request {
    service: u8,
    /// The log and the catalog have many.
    kind: Option<u8>,
}

impl Request {
    pub fn of(Service(service): Service, request: &[u8]) -> Self {
        match service {
            LOG | CATALOG => Self { service, kind: kind_of(request) },
            // The boxes, the service and the class come first.
            RELAY => match xorcast_model::wire::decode_front::<(Vec<u16>, u8, u8)>(request) {
                Ok(((_, relayed, _), rest)) => Self::of(Service(relayed), rest),
                Err(_) => Self { service, kind: None },
            },
            _ => Self { service, kind: None },
        }
    }
}

impl Topic {
    /// It takes files and receipts into the log, or the log's entries to the voters.
    pub fn is_listing(self) -> bool {
        matches!(self, Self::Request(Request { service: LOG, kind: Some(0 | 3 | 9 | 15 | 26 | 30 | 31 | 33 | 34) }))
    }
}

/// The request follows two versions and the log's identity.
fn kind_of(request: &[u8]) -> Option<u8> {
    let mut decoder = minicbor::Decoder::new(request);
    decoder.array().ok()?;
    (0..3).try_for_each(|_| decoder.skip()).ok()?;
    decoder.array().ok()?;
    decoder.u8().ok()
}

impl fmt::Display for Topic {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&match *self {
            Self::Link(what) => format!("link: {what}"),
            Self::Request(Request { service, kind: None }) => format!("{service} {}", name(service, 0)),
            Self::Request(Request { service, kind: Some(kind) }) => format!("{service}.{kind} {}", name(service, kind)),
        })
    }
}

fn name(service: u8, kind: u8) -> &'static str {
    match (service, kind) {
        (8, _) => "pings",
        (10, _) => "what is overdue",
        (LOG, 0 | 3 | 15 | 26 | 33 | 34) => "log: entries",
        (LOG, 1 | 2 | 13 | 14) => "log: votes",
        (LOG, 6) => "log: reports",
        (LOG, 7) => "log: who leads",
        (LOG, 9 | 31) => "log: proposals",
        (LOG, 11 | 12) => "log: witnesses",
        (LOG, 30) => "log: to the gatherer",
        (LOG, 32) => "log: gathered reads",
        (LOG, _) => "log",
        (18, _) => "log: pulses",
        (19, _) => "log: echoes",
        (CATALOG, 0) => "catalog: reads",
        (CATALOG, 2 | 3) => "catalog: results held",
        (CATALOG, 4) => "catalog: cautions",
        (CATALOG, _) => "catalog",
        (26, _) => "job: orders",
        (27..=29, _) => "job: announcements",
        (30, _) => "job: ask for layers",
        (31, _) => "job: pull layers",
        (42 | 46, _) => "job: deliveries",
        (32 | 33, _) => "vault: keep",
        (34, _) => "vault: read",
        (36, _) => "vault: audit",
        (41, _) => "vault: relay",
        (35..=40 | 163 | 164, _) => "vault",
        (45, _) => "job: update an owner",
        (48 | 49, _) => "job: prepare",
        (47 | 50..=53 | 56 | 60 | 61, _) => "job: waves",
        (54, _) => "job: pull",
        (58, _) => "job: describe",
        (62 | 115, _) => "job: write",
        (63, _) => "job: coded packets",
        (111 | 112, _) => "job: imports",
        (20 | 113 | 114 | 116 | 117, _) => "job: bundles",
        (43..=63 | 110..=119, _) => "job",
        (65, _) => "time",
        (82 | 87, _) => "results",
        (100..=107 | 109, _) => "live",
        _ => "",
    }
}
