//! A part of a box that never answers, while the box answers its pings.

use std::future::pending;
use std::str::FromStr;
use std::sync::Arc;

use futures::FutureExt;
use xorcast_model::{NodeId, Work};

use crate::world::World;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Organ {
    Disk,
    Pool(Work),
    Service(u8),
}

impl FromStr for Organ {
    type Err = std::num::ParseIntError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        Ok(match text {
            "disk" => Self::Disk,
            "brief" => Self::Pool(Work::Brief),
            "heavy" => Self::Pool(Work::Heavy),
            "planning" => Self::Pool(Work::Planning),
            "decoding" => Self::Pool(Work::Decoding),
            "scheduling" => Self::Pool(Work::Scheduling),
            number => Self::Service(number.parse()?),
        })
    }
}

impl World<'_> {
    /// Until the box crashes.
    pub fn hang(&self, id: NodeId, organ: Organ) {
        match organ {
            Organ::Disk => self.disks[&id].set_hung(true),
            Organ::Pool(kind) => _ = self.process(id).inspect(|it| it.cpu.set_simulated_hang(Some(kind))),
            Organ::Service(hung) => self.network.intercept(id, |service, handler| match service.0 == hung {
                true => Arc::new(|_, _| pending().boxed()),
                false => handler,
            }),
        }
    }
}
