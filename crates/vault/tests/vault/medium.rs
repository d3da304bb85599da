//! Where multicast fails, each keeper is sent only what it keeps.

use futures::future::try_join_all;
use xorcast_model::{Design, Grid, SegmentId, Window};
use xorcast_net::Class;
use xorcast_net::sim::Network;

use crate::cluster::{Cluster, INPUT, chunks, keepers, settle, times};

#[tokio::test(start_paused = true)]
async fn without_multicast_an_object_costs_the_air_that_it_takes_on_disk() {
    for (r, design, times_max) in [(None, Design::Subsets { r: 1 }, 3.9), (Some(3), Design::Subsets { r: 3 }, 6.0)] {
        let mut cluster = Cluster::on(Network::with_rate(Grid::uniform(1, 25), 0, 20_000_000), 12, 3, 0).await;
        cluster.config.r = r;
        cluster.restart(0).await;
        cluster.network.set_multicast_blocked(SegmentId(0), true);
        settle().await;
        let before = cluster.airtime(0)[Class::Ingest];
        let object = cluster.vaults[0].put(chunks(1, 25), INPUT).await.unwrap();
        let airtime = times(cluster.airtime(0)[Class::Ingest] - before, object.bytes);
        assert!(airtime < times_max, "{airtime}");
        assert_eq!((object.placement.cell.design, keepers(&object).len()), (design, 25));

        cluster.network.set_multicast_blocked(SegmentId(0), false);
        settle().await;
        let before = cluster.airtime(0)[Class::Ingest];
        let later = cluster.vaults[0].put(chunks(2, 25), INPUT).await.unwrap();
        assert!(times(cluster.airtime(0)[Class::Ingest] - before, later.bytes) < 1.2);
        assert_ne!(later.placement.cell.design, Design::Subsets { r: 1 });

        cluster.kill(0..12);
        settle().await;
        assert_eq!(cluster.read(24, &object).await, chunks(1, 25));
    }
}

#[tokio::test(start_paused = true)]
async fn a_whole_segments_last_files_reach_every_member_on_a_poor_medium() {
    // With the most control traffic, as a share of the files' own.
    for (bits_per_second, is_blocked, control_max) in [(1_000_000, false, 0.15), (20_000_000, true, 0.24)] {
        let mut cluster = Cluster::on(Network::with_rate(Grid::uniform(1, 25), 0, bits_per_second), 12, 5, 0).await;
        cluster.config.r = None;
        for node in 0..25 {
            cluster.restart(node).await;
        }
        cluster.network.set_multicast_blocked(SegmentId(0), is_blocked);
        settle().await;
        let (before, window) = (cluster.airtime(0), Window { start_unix_s: 0 });
        let put = |it: usize| cluster.vaults[it].put_input(chunks(it as u64, 4 + it % 5), "", window, None, None, true);
        let objects = try_join_all((0..25).map(put)).await.unwrap();
        let airtime = cluster.airtime(0).since(&before);
        assert!(objects.iter().all(|it| keepers(it).len() == 25), "at {bits_per_second}");
        assert!(times(airtime.control, airtime[Class::Ingest]) < control_max, "{airtime:?}");
    }
}
