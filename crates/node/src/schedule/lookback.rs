//! How far before its window a schedule's job reads.

use xorcast_catalog::{RankedSchedule, window_after};
use xorcast_model::engine::{OutputFormat, Query};
use xorcast_model::{OwnWindow, Window};

use crate::trial::Outlining;
use crate::{ErrorKind, Node, Result};

/// Two days, 28 years apart, that follow the longest month and the longest year: 2001-02-01 and 2029-02-01.
const TRIED_UNIX_S: [i64; 2] = [980_985_600, 1_864_598_400];

impl Node {
    /// What was asked for beyond what its SQL needs. Only that may pass to other SQL, which would count the rows.
    pub(super) async fn chosen_lookback_s(&self, of: &RankedSchedule) -> Result<u32> {
        if of.reach.lookback_s == 0 {
            return Ok(0);
        }
        let needed_s = match self.needed_lookback_s(&of.schedule.sql, of.schedule.window_s).await {
            Err(error) if error.kind == ErrorKind::Invalid => 0,
            needed_s => needed_s?,
        };
        Ok(if of.reach.lookback_s > needed_s { of.reach.lookback_s } else { 0 })
    }

    /// In whole windows, what a test such as `ts >= window_start() - INTERVAL '1 hour'` asks for.
    pub(super) async fn needed_lookback_s(&self, sql: &str, window_s: u32) -> Result<u32> {
        if !sql.to_lowercase().contains("window_") {
            return Ok(0);
        }
        let mut query = self.query(sql, OutputFormat::Csv).await?;
        self.add_result_tables(&mut query).await?;
        let mut bounds = Vec::new();
        for start in TRIED_UNIX_S.map(|start_unix_s| Window { start_unix_s }) {
            let window = Some(OwnWindow::Between(start..window_after(start, window_s.into())));
            let trial = Outlining { query: Query { window, ..query.clone() }, all_tables: Vec::new() };
            let scans = self.try_out(trial).await?.0.scans;
            bounds.push(Vec::from_iter(scans.into_iter().map(|it| it.times_unix_s.map_or(i64::MIN, |it| it.start))));
        }
        // A bound that does not move with the window is a fixed date.
        let moving = bounds[0].iter().zip(&bounds[1]).filter(|(early, late)| early != late);
        let back_s = moving.map(|(_, &late)| TRIED_UNIX_S[1].saturating_sub(late)).max().unwrap_or(0);
        Ok((back_s.clamp(0, u32::MAX.into()) as u32).div_ceil(window_s).saturating_mul(window_s))
    }
}
