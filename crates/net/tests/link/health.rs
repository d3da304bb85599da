use std::collections::BTreeSet;

use super::*;

/// The milliseconds until all of `watchers` see exactly these boxes as down.
pub async fn until_down(watchers: &[Link], down: &[NodeId]) -> u128 {
    let expected: BTreeSet<_> = down.iter().copied().collect();
    let watch = async {
        for link in watchers.iter().filter(|link| !expected.contains(&link.id())) {
            link.health().wait_for(|health| health.down == expected).await.unwrap();
        }
    };
    let (outcome, ms) = timed(tokio::time::timeout(Duration::from_secs(5), watch)).await;
    outcome.expect("the views did not settle");
    ms
}

#[tokio::test(start_paused = true)]
async fn faulty_boxes_are_seen_everywhere_and_so_is_their_return() {
    // A follower; a monitor; both monitors, each with its next in line.
    for victims in [nodes(7..8), nodes(0..1), [nodes(0..6), nodes(25..31)].concat()] {
        for fault in ["kill", "pause", "cut"] {
            let mut rig = Rig::new(3, 25).await;
            for &node in &victims {
                match fault {
                    "kill" => rig.network.detach(node),
                    "pause" => rig.network.pause(node),
                    _ => rig.network.cut(node),
                }
            }
            let ms = until_down(&rig.links, &victims).await;
            assert!(ms < if victims.len() == 1 { 750 } else { 1000 }, "{fault} {victims:?}: {ms}");
            sleep_ms(3000).await;
            let bystander = rig.links[60].health();
            let alarm = tokio::spawn(async move {
                bystander.clone().wait_for(|health| health.down.contains(&NodeId(20))).await.is_ok()
            });
            for &node in &victims {
                match fault {
                    "kill" => rig.restart(node.0),
                    "pause" => rig.network.resume(node),
                    _ => rig.network.heal(node),
                }
            }
            assert!(until_down(&rig.links, &[]).await < 600);
            sleep_ms(2000).await;
            assert!(!alarm.is_finished(), "a returning box spread its stale view");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_segment_that_is_cut_off_is_down_for_the_others_and_they_for_it() {
    let rig = Rig::new(3, 5).await;
    rig.network.partition(&nodes(5..10));
    assert!(until_down(&rig.links, &nodes(5..10)).await < 1100);
    until_down(&rig.links, &[nodes(0..5), nodes(10..15)].concat()).await;
    rig.network.detach(NodeId(5));
    sleep_ms(3000).await;
    rig.network.partition(&[]);
    assert!(until_down(&rig.links, &nodes(5..6)).await < 600);
}

#[tokio::test(start_paused = true)]
async fn a_segment_that_is_cut_off_one_way_is_down_and_calls_to_it_fail() {
    let (victims, others) = (nodes(5..10), [nodes(0..5), nodes(10..15)].concat());
    for unhearing in [&victims, &others] {
        let mut rig = Rig::new(3, 5).await;
        rig.network.partition_one_way(unhearing);
        // Like a leader's heartbeats, these make the unhearing boxes heard everywhere.
        let mut chatter = tokio::task::JoinSet::new();
        for (link, to) in rig.links.iter().flat_map(|link| nodes(0..15).into_iter().map(|to| (link.clone(), to))) {
            chatter.spawn(async move {
                loop {
                    _ = link.call(to, ECHO, xorcast_net::Class::Control, noise(9)).await;
                    sleep_ms(120).await;
                }
            });
        }
        let call = timed(rig.links[1].call(NodeId(7), ECHO, xorcast_net::Class::Plain, noise(9)));
        let (reply, ms) = tokio::time::timeout(Duration::from_secs(5), call).await.expect("the call hangs");
        assert!(reply.is_err() && ms < 2400, "{ms} ms");
        assert!(ms + until_down(&rig.links, &victims).await < 2400);
        until_down(&rig.links, &others).await;
        chatter.shutdown().await;

        // Neither side knows the other's new monitor.
        [0, 5, 10].into_iter().for_each(|monitor| rig.restart(monitor));
        sleep_ms(3000).await;
        rig.network.partition(&[]);
        assert!(until_down(&rig.links, &[]).await < 800);
    }
}

#[tokio::test(start_paused = true)]
async fn a_box_that_is_cut_off_one_way_is_down_and_takes_no_other_with_it() {
    // Each segment's monitor, a successor and a follower, at several points between two roll calls.
    let victims = [0, 5, 6, 8].map(NodeId).into_iter().flat_map(|node| [0, 50, 100, 150].map(|ms| (node, ms)));
    for (victim, offset_ms) in victims {
        for (fault, cut) in [("deaf", Network::deafen as fn(&Network, NodeId)), ("mute", Network::mute)] {
            let rig = Rig::new(2, 5).await;
            sleep_ms(offset_ms).await;
            cut(&rig.network, victim);
            for ms in (0..6000).step_by(10) {
                for link in rig.links.iter().filter(|link| link.id() != victim) {
                    // Like a leader's heartbeats, these make the box heard everywhere.
                    if ms % 120 == 0 {
                        let (caller, to) = (rig.links[usize::from(victim.0)].clone(), link.id());
                        tokio::spawn(async move { caller.call(to, ECHO, xorcast_net::Class::Control, noise(9)).await });
                    }
                    let down = link.health().borrow().down.clone();
                    let is_right = down == [victim].into() || ms < 1200 && down.is_empty();
                    assert!(is_right, "{victim} has been {fault} for {ms} ms, and {} misses {down:?}", link.id());
                }
                sleep_ms(10).await;
            }
            rig.network.heal(victim);
            assert!(until_down(&rig.links, &[]).await < 600);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_box_that_was_paused_does_not_blame_the_others() {
    for sleeper in [0, 1, 3] {
        let rig = Rig::new(2, 5).await;
        let view = rig.links[usize::from(sleeper)].health();
        rig.network.pause(NodeId(sleeper));
        // Nothing waits in its buffer either.
        rig.network.cut(NodeId(sleeper));
        sleep_ms(10_000).await;
        rig.network.heal(NodeId(sleeper));
        rig.network.resume(NodeId(sleeper));
        sleep_ms(3000).await;
        assert!(!view.has_changed().unwrap(), "box {sleeper}");
    }
}

#[tokio::test(start_paused = true)]
async fn loss_and_slowness_do_not_look_like_failure() {
    let rig = Rig::new(3, 25).await;
    let views: Vec<_> = rig.links.iter().map(Link::health).collect();
    rig.lose(0.1);
    for _ in 0..1200 {
        [0, 3, 30].into_iter().for_each(|slow| rig.network.pause(NodeId(slow)));
        sleep_ms(90).await;
        [0, 3, 30].into_iter().for_each(|slow| rig.network.resume(NodeId(slow)));
        sleep_ms(10).await;
    }
    assert!(views.iter().all(|view| !view.has_changed().unwrap()));
}

#[tokio::test(start_paused = true)]
async fn large_grids_idle_cheaply_and_know_every_incarnation() {
    for (segments, boxes, share_max) in [(16, 25, 0.0012), (40, 25, 0.0025), (1, 400, 0.006)] {
        let rig = Rig::new(segments, boxes).await;
        sleep_ms(6000).await;
        let before = rig.airtime().total();
        sleep_ms(2000).await;
        let share = (rig.airtime().total() - before) as f64 / 50e6;
        assert!(share < share_max, "{segments} x {boxes}: {share}");
        let watcher = &rig.links[17];
        assert!(
            rig.links
                .iter()
                .all(|link| watcher.is_up(link.id()) && watcher.incarnation(link.id()) == link.incarnation(link.id()))
        );
    }
}

#[tokio::test(start_paused = true)]
async fn boxes_that_restart_do_not_bring_back_their_dead_neighbours() {
    for (restarted, offset_ms) in itertools::iproduct!([5..6, 7..8, 5..7], [0, 50, 100, 150, 400, 900]) {
        let mut rig = Rig::new(2, 5).await;
        (8..10).chain((5..8).filter(|it| !restarted.contains(it))).for_each(|it| rig.network.detach(NodeId(it)));
        sleep_ms(3000).await;
        restarted.clone().for_each(|node| rig.network.detach(NodeId(node)));
        sleep_ms(offset_ms).await;
        restarted.clone().for_each(|node| rig.restart(node));
        let mut view = rig.links[0].health();
        let revival = view.wait_for(|health| !health.down.contains(&NodeId(9)));
        assert!(tokio::time::timeout(Duration::from_secs(3), revival).await.is_err(), "{restarted:?}, {offset_ms} ms");
        assert!(restarted.clone().all(|node| rig.links[0].is_up(NodeId(node))));
    }
}

#[tokio::test(start_paused = true)]
async fn a_monitor_without_a_route_darkens_no_segment() {
    for (segments, is_deaf) in itertools::iproduct!([2, 3, 30], [false, true]) {
        let rig = Rig::new(segments, 5).await;
        let (monitor, far) = (nodes(5..6), [nodes(0..5), nodes(10..5 * segments)].concat());
        let views: Vec<_> = rig.links.iter().map(Link::health).collect();
        rig.network.block(&monitor, &far);
        rig.network.block(if is_deaf { &far } else { &[] }, &monitor);
        sleep_ms(10_000).await;
        assert!(views.iter().all(|view| !view.has_changed().unwrap()), "{segments} segments, {is_deaf}");
        // News still passes, both ways.
        [3, 8].into_iter().for_each(|node| rig.network.detach(NodeId(node)));
        until_down(&rig.links, &[3, 8].map(NodeId)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_monitor_that_wakes_does_not_bring_back_the_dead() {
    let rig = Rig::new(2, 5).await;
    rig.network.pause(NodeId(0));
    rig.network.detach(NodeId(4));
    sleep_ms(3000).await;
    rig.network.resume(NodeId(0));
    for _ in 0..200 {
        sleep_ms(10).await;
        assert!([1, 2, 3, 5, 9].iter().all(|&watcher| !rig.links[watcher].is_up(NodeId(4))));
    }
}

/// `XORCAST_GRID=400x25` tries another size, and prints the figures.
#[tokio::test(start_paused = true)]
async fn a_grid_of_many_segments_sees_a_storm_whole_and_idles_cheaply() {
    let size = std::env::var("XORCAST_GRID").unwrap_or("120x6".into());
    let (segments, boxes): (u16, u16) =
        size.split_once('x').map(|(a, b)| (a.parse().unwrap(), b.parse().unwrap())).unwrap();
    let rig = Rig::on(Network::with_rate(Grid::uniform(segments, boxes), 1, 20_000_000));
    sleep_ms(4000).await;
    until_down(&rig.links, &[]).await;
    let before = rig.airtime().total();
    sleep_ms(2000).await;
    let idle_share = (rig.airtime().total() - before) as f64 / 5e6;

    // Monitors are among them, and no two are neighbours, so their list is as long as it can be.
    let step = if boxes < 25 { 2 } else { 6 };
    let mut down = Vec::from_iter((0..segments * boxes).step_by(step).map(NodeId));
    down.iter().for_each(|&node| rig.network.detach(node));
    let scattered_ms = until_down(&rig.links, &down).await;

    let island = nodes(20 * boxes..33 * boxes);
    rig.network.partition(&island);
    let dead = down.clone();
    down.extend(&island);
    let cut_ms = until_down(&rig.links, &down).await;
    let mainland = nodes(0..segments * boxes).into_iter().filter(|node| !island.contains(node));
    let island_ms = cut_ms + until_down(&rig.links, &Vec::from_iter(mainland.chain(dead.clone()))).await;

    sleep_ms(2000).await;
    rig.network.partition(&[]);
    let healed_ms = until_down(&rig.links, &dead).await;
    println!("idle {idle_share}, scattered {scattered_ms}, cut {cut_ms}, island {island_ms}, healed {healed_ms}");
    assert!(idle_share < 0.02 && scattered_ms < 1500 && cut_ms < 2200 && island_ms < 2200 && healed_ms < 2200);
}
