//! The recipes in `examples/recipes`, each against values that are worked out in its comments.

use xorcast_model::engine::OutputFormat;
use xorcast_model::{OwnWindow, Window};
use xorcast_query::{Reference, TableFiles, reference};

macro_rules! example {
    ($name:literal) => {
        include_str!(concat!("../../../examples/", $name, ".sql"))
    };
}

const DAY: &str = "2027-01-05T";

fn run(definition: &str, header: &str, rows: &[&str], sql: &str) -> Vec<String> {
    run_for(None, definition, header, rows, sql)
}

/// The output's lines. All times are on one day, which `rows` and the result leave out.
fn run_for(window: Option<OwnWindow>, definition: &str, header: &str, rows: &[&str], sql: &str) -> Vec<String> {
    let lines: String = rows.iter().map(|row| format!("{DAY}{row}\n")).collect();
    run_on(window, &[(definition, &format!("{header}\n{lines}"))], sql)
}

/// Each table comes as its definition and its file.
fn run_on(window: Option<OwnWindow>, tables: &[(&str, &str)], sql: &str) -> Vec<String> {
    let dir = tempfile::tempdir().unwrap();
    let table = |(index, &(definition, text)): (usize, &(&str, &str))| {
        let path = dir.path().join(format!("{index}.csv"));
        std::fs::write(&path, text).unwrap();
        TableFiles { definition: definition.into(), files: vec![path] }
    };
    let job = Reference {
        tables: tables.iter().enumerate().map(table).collect(),
        sql: sql.into(),
        now_unix_ms: 0,
        window,
        format: OutputFormat::Csv,
        scratch_dir: dir.path().into(),
        memory_bytes_max: 256 << 20,
    };
    let mut output = Vec::new();
    let mut keep = |bytes| {
        output.push(bytes);
        Ok(())
    };
    reference(&job, &|_| (), &mut keep).unwrap();
    String::from_utf8(output.concat()).unwrap().replace(DAY, "").lines().map(String::from).collect()
}

fn on_readings(sql: &str, rows: &[&str]) -> Vec<String> {
    run(example!("schema"), "ts,meter_id,feeder_id,rev,kw,kvar,volts", rows, sql)
}

#[test]
fn an_echo_counts_once_and_a_correction_wins() {
    let rows = [
        "10:15:00,M1,F1,0,1,0.5,240",
        "10:15:00,M1,F1,0,1,0.5,240",
        "10:15:01,M1,F1,1,2,,241", // the correction arrives first
        "10:15:01,M1,F1,0,9,0.5,240",
        "10:15:00,M2,F1,0,,0.1,239", // one of the two boxes lost a value
        "10:15:00,M2,F1,0,3,0.1,239",
    ];
    let expected = [
        "feeder_id,meter_id,ts,kw,kvar,volts",
        "F1,M1,10:15:00Z,1.000,0.500,240.0",
        "F1,M1,10:15:01Z,2.000,,241.0",
        "F1,M2,10:15:00Z,3.000,0.100,239.0",
    ];
    assert_eq!(on_readings(example!("recipes/deduplicate"), &rows), expected);
}

#[test]
fn a_moved_reading_leaves_its_old_feeder() {
    let rows = ["10:15:00,M1,F1,0,5,,", "10:15:00,M1,F2,1,6,,", "10:15:01,M1,F1,0,1,,", "10:15:00,M2,F2,0,2,,"];
    let expected = ["feeder_id,minute,readings,kw_sum", "F1,10:15:00Z,1,1.000", "F2,10:15:00Z,2,8.000"];
    assert_eq!(on_readings(example!("recipes/deduplicate_moved"), &rows), expected);
}

#[test]
fn energy_weighs_each_reading_by_how_long_it_held() {
    let rows = [
        // First quarter: 2 kW x 450.5 s + 20 kW x 4.5 s + 1 kW x 445 s = 1,436 kJ.
        // Second: 1 kW x 300 s + 4 kW x 600 s = 2,700 kJ.
        "10:00:00,fast,F1,0,2,,",
        "10:07:30.5,fast,F1,0,20,,",
        "10:07:30.5,fast,F1,0,20,,",
        "10:07:35,fast,F1,0,1,,",
        "10:20:00,fast,F1,0,4,,",
        // First quarter: 6 kW x 450 s = 2,700 kJ, a mean of 6 kW. Second: the same, as a NULL then ends it.
        "10:07:30,slow,F1,0,6,,",
        "10:22:30,slow,F1,0,,,",
        // Silent for 50 minutes, of which the reading holds 15: 4 kW x 300 s, then 4 kW x 600 s.
        "10:10:00,quiet,F2,0,4,,",
        "11:00:00,quiet,F2,0,-2,,",
    ];
    let expected = [
        "feeder_id,quarter,meters,mean_kw,kwh,coverage",
        "F1,10:00:00Z,2,7.596,1.149,0.75", // 1,436 / 900 + 6, and 4,136 / 3,600
        "F1,10:15:00Z,2,9.0,1.5,0.75",
        "F2,10:00:00Z,1,4.0,0.333,0.333",
        "F2,10:15:00Z,1,4.0,0.667,0.667",
        "F2,11:00:00Z,1,-2.0,-0.5,1.0",
    ];
    assert_eq!(on_readings(example!("recipes/energy"), &rows), expected);
}

#[test]
fn a_reading_just_before_a_quarter_ends_holds_in_the_next() {
    let rows = ["10:00:00,M1,F1,0,4,,", "10:14:59.9997,M1,F1,0,400,,", "10:30:00,M1,F1,0,4,,"];
    let expected = ["F1,10:00:00Z,1,4.0,1.0,1.0", "F1,10:15:00Z,1,400.0,100.0,1.0", "F1,10:30:00Z,1,4.0,1.0,1.0"];
    assert_eq!(on_readings(example!("recipes/energy"), &rows)[1..], expected);
}

#[test]
fn a_meter_that_is_switched_to_another_feeder_leaves_the_old_one() {
    let rows = ["10:00:00,M1,F1,0,100,,200", "10:03:00,M1,F2,0,100,,240", "10:06:00,M2,F1,0,60,,240"];
    // 100 kW x 3 minutes + 60 kW x 9 minutes, and 100 kW x 12 minutes.
    let energy = ["F1,10:00:00Z,2,160.0,14.0,0.4", "F2,10:00:00Z,1,100.0,20.0,0.8"];
    assert_eq!(on_readings(example!("recipes/energy"), &rows)[1..], energy);
    let peaks = ["F1,10:00:00Z,100.000,160.000", "F2,10:03:00Z,100.000,100.000"];
    assert_eq!(on_readings(example!("recipes/coincident_peak"), &rows)[1..], peaks);
    assert_eq!(
        on_readings(example!("recipes/voltage_excursions"), &rows)[1..],
        ["F1,M1,sag,10:00:00Z,10:03:00Z,1,200.0"]
    );
}

#[test]
fn an_hour_that_lacks_a_quarter_is_provisional_and_an_empty_one_is_not_the_hour_before() {
    let load = "CREATE TABLE \"results.load\" (minute TIMESTAMP, feeder_id VARCHAR, kw_sum INTEGER, feeder_peak_kw INTEGER, \
                readings INTEGER, provisional BOOLEAN)";
    let hourly = |rows: &[&str]| {
        run(load, "minute,feeder_id,kw_sum,feeder_peak_kw,readings,provisional", rows, example!("recipes/hourly"))
            .split_off(1)
    };
    let quarters =
        ["10:00,F1,900,1,1,false", "10:15,F1,900,1,1,false", "10:30,F1,900,1,1,false", "10:45,F1,900,1,1,false"];
    assert_eq!(hourly(&quarters), ["F1,10:00:00Z,1.0,1,4,False"]);
    assert_eq!(hourly(&quarters[1..]), ["F1,10:00:00Z,0.75,1,3,True"]);
    assert_eq!(hourly(&[]), [",,,,,"]);

    let hours = "CREATE TABLE \"results.hourly\" (window_start TIMESTAMP, provisional BOOLEAN, feeder_id VARCHAR, hour TIMESTAMP, \
                 kwh DOUBLE, peak_kw DOUBLE, is_provisional BOOLEAN)";
    let header = "window_start,provisional,feeder_id,hour,kwh,peak_kw,is_provisional";
    let rows = ["10:00,false,F1,2027-01-05T10:00,1,1,false", "11:00,false,,,,,"];
    assert_eq!(run(hours, header, &rows, example!("recipes/hourly_beside_last_week")).len(), 1);
}

#[test]
fn a_register_that_resets_or_blinks_gives_only_what_was_used() {
    let rows = [
        // 1.5 + 0.5, and not 5,002 for the rise from zero.
        "10:00,blinks,F1,0,5000",
        "10:01,blinks,F1,0,5001.5",
        "10:02,blinks,F1,0,0",
        "10:03,blinks,F1,0,5002",
        // 1 before the reset and 0.25 + 2 after it.
        "10:00,resets,F1,0,700",
        "10:01,resets,F1,0,701",
        "10:02,resets,F1,0,0",
        "10:03,resets,F1,0,0.25",
        "10:04,resets,F1,0,2.25",
        // -0.001 + 1.001; the 999 is corrected.
        "10:00,wavers,F1,0,80",
        "10:01,wavers,F1,0,79.999",
        "10:02,wavers,F1,0,999",
        "10:02,wavers,F1,1,81",
        "10:03,wavers,F1,0,",
    ];
    let (table, sql) = (example!("recipes/registers_schema"), example!("recipes/register_energy"));
    let expected = ["meter_id,kwh,resets", "blinks,2.000,0", "resets,3.250,1", "wavers,1.000,0"];
    assert_eq!(run(table, "ts,meter_id,feeder_id,rev,kwh", &rows, sql), expected);
}

#[test]
fn a_blip_or_a_swapped_meter_books_no_energy() {
    let meters: [(&str, &[&str], &str); 12] = [
        ("blip", &["8200", "0.001", "8200.2"], "0.200,0"),
        ("blip_first", &["0.001", "8200", "8200.2"], "0.200,1"),
        ("blip_long", &["8200", "0.001", "0.002", "0.001", "8200.4"], "0.400,0"),
        // 1.8 MW, which is this meter's usual load.
        ("large", &["1000", "1030", "1060", "1095"], "95.000,0"),
        ("one_value", &["5"], ",0"),
        ("spike", &["8200", "99999", "8200.2"], "0.200,0"),
        ("spike_and_dip", &["40", "99999", "0.001", "43"], "3.000,0"),
        ("spikes", &["40", "41", "99999", "43", "44", "45", "99999", "47"], "7.000,0"),
        // 0.2 on the old meter and 0.1 on the new one.
        ("swap_down", &["9000", "9000.2", "6000", "6000.1"], "0.300,1"),
        ("swap_low", &["9000", "9000.2", "400", "400.1"], "0.300,1"),
        ("swap_near", &["9000", "9000.2", "8997", "8997.1"], "0.300,1"),
        ("swap_up", &["100", "100.2", "52000", "52000.1"], "0.300,1"),
    ];
    let rows = Vec::from_iter(meters.iter().flat_map(|(meter, values, _)| {
        values.iter().enumerate().map(move |(minute, kwh)| format!("10:0{minute},{meter},F1,0,{kwh}"))
    }));
    let (table, sql) = (example!("recipes/registers_schema"), example!("recipes/register_energy"));
    let output = run(table, "ts,meter_id,feeder_id,rev,kwh", &Vec::from_iter(rows.iter().map(String::as_str)), sql);
    assert_eq!(output[1..], meters.map(|(meter, _, right)| format!("{meter},{right}")));
}

#[test]
fn the_coincident_peak_is_below_the_sum_of_the_peaks() {
    let rows = [
        // The feeder's load is 5, 7, 3, 9, 9 and 8.
        "10:00:00,M1,F1,0,5,,",
        "10:00:00.4,M2,F1,0,2,,",
        "10:00:10,M1,F1,0,1,,",
        "10:00:12.5,M2,F1,0,8,,",
        "10:00:15,M1,F1,0,,,",
        "10:00:16,M1,F1,0,1,,",
        "10:00:20,M1,F1,0,6,,", // at the same instant as the next row, so the load is never 14
        "10:00:20,M2,F1,0,2,,",
        "10:00:00,M3,F2,0,-3,,",
    ];
    let expected =
        ["feeder_id,peak_at,peak_kw,own_peaks_kw", "F1,10:00:12.500000Z,9.000,14.000", "F2,10:00:00Z,-3.000,-3.000"];
    assert_eq!(on_readings(example!("recipes/coincident_peak"), &rows), expected);
}

#[test]
fn an_excursion_lasts_until_the_first_reading_outside_it() {
    let rows = [
        "10:00:00,M1,F1,0,,,228", // the limit itself is normal
        "10:00:01,M1,F1,0,,,227.9",
        "10:00:02,M1,F1,0,,,", // a missing value does not end it
        "10:00:03,M1,F1,0,,,210",
        "10:00:04,M1,F1,0,,,255",
        "10:00:05,M1,F1,0,,,240",
        "10:00:06,M1,F1,0,,,220",
        "10:00:07,M1,F1,0,,,221",
        "10:00:00,M2,F1,0,,,300", // corrected
        "10:00:00,M2,F1,1,,,240",
    ];
    let expected = [
        "feeder_id,meter_id,kind,started,ended,readings,worst_volts",
        "F1,M1,sag,10:00:01Z,10:00:04Z,2,210.0",
        "F1,M1,swell,10:00:04Z,10:00:05Z,1,255.0",
        "F1,M1,sag,10:00:06Z,,2,220.0",
    ];
    assert_eq!(on_readings(example!("recipes/voltage_excursions"), &rows), expected);
}

/// The register is read every five minutes from 09:45. Gives each quarter's result from 10:00 on.
fn register_by_quarter(kwh: [u32; 12], quarters_back: usize) -> Vec<String> {
    let time = |place: usize| format!("{:02}:{:02}", 9 + (45 + 5 * place) / 60, (45 + 5 * place) % 60);
    let rows = Vec::from_iter(kwh.iter().enumerate().map(|(place, kwh)| format!("{},M,F1,0,{kwh}", time(place))));
    let (table, sql) = (example!("recipes/registers_schema"), example!("recipes/register_energy"));
    let of_quarter = |quarter: usize| {
        let start: Window = format!("{DAY}{}Z", time(3 * quarter)).parse().unwrap();
        let read =
            Vec::from_iter(rows[3 * quarter.saturating_sub(quarters_back)..3 * quarter + 3].iter().map(|it| &**it));
        run_for(Some(OwnWindow::OfTables(start..=start)), table, "ts,meter_id,feeder_id,rev,kwh", &read, sql).remove(1)
    };
    (1..4).map(of_quarter).collect()
}

#[test]
fn the_windows_of_a_register_add_up_with_any_lookback() {
    for quarters_back in 1..4 {
        let steady = [10, 11, 12, 13, 14, 15, 16, 17, 18, 19, 20, 21];
        assert_eq!(register_by_quarter(steady, quarters_back), ["M,3.000,0"; 3]);
        // 1.2 MW, which only the meter's usual load allows.
        assert_eq!(register_by_quarter(steady.map(|it| 100 * it), quarters_back), ["M,300.000,0"; 3]);
        // Spikes end the first two quarters. The next one takes back 10 kWh, or a reset.
        let spiky = [10, 11, 12, 13, 14, 25, 16, 17, 900, 19, 20, 21];
        assert_eq!(register_by_quarter(spiky, quarters_back), ["M,13.000,0", "M,-8.000,1", "M,4.000,-1"]);
    }
}

#[test]
fn a_window_of_one_reading_takes_back_the_blip_before_it() {
    let start: Window = format!("{DAY}10:30Z").parse().unwrap();
    let rows = ["09:52,M,F1,0,10", "10:07,M,F1,0,11", "10:22,M,F1,0,62", "10:37,M,F1,0,13"];
    let (table, sql) = (example!("recipes/registers_schema"), example!("recipes/register_energy"));
    let lines = run_for(Some(OwnWindow::OfTables(start..=start)), table, "ts,meter_id,feeder_id,rev,kwh", &rows, sql);
    assert_eq!(lines[1..], ["M,-49.000,0"]);
}

/// The register counted 3 kWh from its reading at 08:55, which no job of a later window reads.
#[test]
fn the_energy_of_a_meter_without_an_earlier_reading_in_reach_is_unknown() {
    let (table, sql) = (example!("recipes/registers_schema"), example!("recipes/register_energy"));
    let kwh = |start: &str, rows: &[&str]| {
        let start: Window = format!("{DAY}{start}Z").parse().unwrap();
        run_for(Some(OwnWindow::OfTables(start..=start)), table, "ts,meter_id,feeder_id,rev,kwh", rows, sql).remove(1)
    };
    let rows = ["08:55,M,F1,0,10", "10:31,M,F1,0,12", "10:36,M,F1,0,13", "10:29,N,F1,0,1"];
    assert_eq!([kwh("10:30", &rows), kwh("10:30", &rows[1..])], ["M,3.000,0", "M,,0"]);
    assert_eq!(kwh("10:30", &rows[1..3]), "M,,0");
}

#[test]
fn a_reading_whose_correction_changes_its_feeder_counts_once() {
    let rows = ["10:15:00,M1,F1,0,5,,", "10:15:00,M1,F2,1,6,,"];
    assert_eq!(on_readings(example!("recipes/deduplicate"), &rows)[1..], ["F2,M1,10:15:00Z,6.000,,"]);
}

#[test]
fn the_example_is_the_benchmarks_job_but_counts_no_empty_reading() {
    let mut rows = vec!["10:15:00,M1,F1,0,5,1,240", "10:15:00,M1,F1,1,6,1,240", "10:15:01,M2,F1,0,2,,"];
    let load = |rows: &[&str]| on_readings(example!("feeder_load"), rows);
    assert_eq!(load(&rows), on_readings(include_str!("../../workload/jobs/feeder_load.sql"), &rows));
    let before = load(&rows);
    rows.push("10:15:02,M2,F1,0,,,");
    assert_eq!(load(&rows), before);
}

const QUARTER_COLUMNS: &str =
    "feeder_id,kw,readings,meters,due,full_kw,silent_kw,dropped_kw,switched_from,guests,guests_kw";

fn quarter_load(meters: &str, rows: &[&str]) -> Vec<String> {
    let readings = String::from_iter(rows.iter().map(|row| format!("{DAY}{row},,\n")));
    let readings = format!("ts,meter_id,feeder_id,rev,kw,kvar,volts\n{readings}");
    let meters = format!("meter_id,feeder_id,readings_due,peak_kw\n{meters}");
    let tables = [(example!("schema"), &*readings), (example!("recipes/meters_schema"), &meters)];
    let mut output = run_on(None, &tables, example!("recipes/quarter_load"));
    assert_eq!(output.remove(0), QUARTER_COLUMNS);
    output
}

#[test]
fn a_quarters_load_is_the_sum_of_its_meters_means_and_a_dropped_reading_lowers_no_count() {
    let rows = ["10:15:00,M1,F1,0,9", "10:15:00,M1,F1,1,1", "10:20:00,M1,F1,0,2", "10:15:00,M2,F1,0,4"];
    assert_eq!(quarter_load("M1,F1,3,9\nM2,F1,1,9\n", &rows), ["F1,5.5,3,2,2,5.5,3.0,0.0,,,"]);
}

#[test]
fn a_correction_that_names_another_feeder_counts_only_there_and_leaves_no_meter_silent() {
    let rows = ["10:15:00,M1,F1,0,10", "10:15:00,M2,F1,0,60", "10:15:00,M2,F2,1,60", "10:15:00,M3,F2,0,10"];
    let loads = quarter_load("M1,F1,1,99\nM2,F1,1,99\nM3,F2,1,99\n", &rows);
    assert_eq!(
        loads,
        ["F1,10.0,1,2,2,10.0,0.0,0.0,,,", "F2,70.0,2,1,1,70.0,0.0,0.0,F1,9d8322530b67e2366e5b1ba67081ded9,99.0"]
    );
}

#[test]
fn silent_meters_are_counted_by_the_list_whatever_the_others_send() {
    let meters = "fast,F1,3,1\nslow,F1,1,50\nlarge,F2,1,90\nsmall,F2,1,2\nlate,F3,3,7\ndark,F4,1,5\n";
    let fast = ["10:15:00,fast,F1,0,1", "10:20:00,fast,F1,0,1", "10:25:00,fast,F1,0,1"];
    let others = ["10:15:00,large,F2,0,80", "10:15:00,late,F3,0,6", "10:15:00,dark,F4,0,", "10:15:00,new,F5,0,3"];
    let expected = [
        "F1,1.0,3,1,2,2.0,50.0,0.0,,,",
        "F2,80.0,1,1,2,82.0,2.0,0.0,,,",
        "F3,6.0,1,1,2,6.0,7.0,0.0,,,",
        "F4,,0,0,1,,5.0,0.0,,,",
        "F5,3.0,1,1,0,3.0,0.0,0.0,,,",
    ];
    assert_eq!(quarter_load(meters, &[&fast[..], &others].concat()), expected);
}

#[test]
fn a_meter_that_stops_half_way_through_a_quarter_is_silent() {
    let rows = ["10:15:00,late,F1,0,40", "10:18:45,late,F1,0,40", "10:15:00,lossy,F1,0,5", "10:22:30,lossy,F1,0,5"];
    assert_eq!(quarter_load("late,F1,4,180\nlossy,F1,4,9\n", &rows), ["F1,45.0,4,1,2,45.0,183.6,0.9,,,"]);
}

const QUARTERS: &str = "CREATE TABLE \"results.quarters\" (feeder_id VARCHAR, window_start TIMESTAMP, kw DOUBLE, \
    readings BIGINT, meters BIGINT, due BIGINT, full_kw DOUBLE, silent_kw DOUBLE, dropped_kw DOUBLE, \
    switched_from VARCHAR, guests VARCHAR, guests_kw DOUBLE)";
const QUARTERS_HEADER: &str =
    "feeder_id,window_start,kw,readings,meters,due,full_kw,silent_kw,dropped_kw,switched_from,guests,guests_kw\n";
const FORECASTS: &str = "CREATE TABLE \"results.forecast\" \
    (feeder_id VARCHAR, for_time TIMESTAMP, kw DOUBLE, upper_kw DOUBLE, switched_kw DOUBLE, usual_dropped_kw DOUBLE)";
const FORECASTS_HEADER: &str = "feeder_id,for_time,kw,upper_kw,switched_kw,usual_dropped_kw\n";

/// Quarter 0 is the last of Sunday, 3 January 2027.
fn quarter(n: i64) -> Window {
    Window { start_unix_s: 1_799_020_800 + 900 * (n - 1) }
}

/// Homes have an evening peak. A factory works by day, and not at weekends.
fn mean_kw(is_factory: bool, n: i64) -> f64 {
    let (hour, weekday) = ((n - 1).rem_euclid(96) as f64 / 4.0, (n - 1).div_euclid(96).rem_euclid(7));
    match is_factory {
        true if weekday < 5 && (7.0..17.0).contains(&hour) => 350.0,
        true => 50.0,
        false => 100.0 + 120.0 * (-(hour - 19.0).powi(2) / 5.0).exp(),
    }
}

/// With noise of up to 5 kW.
fn load_kw(is_factory: bool, n: i64) -> f64 {
    mean_kw(is_factory, n) + f64::from(xorcast_model::Digest::of(&n.to_le_bytes()).0[0]) / 25.5 - 5.0
}

/// Of 100 meters, each of which may draw 5 kW. The silent ones would have drawn what the others do.
fn quarter_row(feeder: &str, n: i64, full_kw: f64, meters: u32) -> String {
    let (kw, silent_kw) = (full_kw * f64::from(meters) / 100.0, 5 * (100 - meters));
    format!("{feeder},{},{kw},{meters},{meters},100,{full_kw},{silent_kw},0,,,\n", quarter(n))
}

fn history(feeder: &str, quarters: impl Iterator<Item = i64>) -> Vec<String> {
    quarters.map(|n| quarter_row(feeder, n, load_kw(feeder == "factory", n), 100)).collect()
}

fn forecast(rows: &[String]) -> Vec<String> {
    let window = Some(OwnWindow::Between(quarter(0)..quarter(1)));
    run_on(window, &[(QUARTERS, &format!("{QUARTERS_HEADER}{}", rows.concat()))], example!("recipes/forecast"))
}

/// A feeder's forecast and bound, for quarters 1 to 96.
fn ahead(output: &[String], feeder: &str) -> Vec<(Option<f64>, Option<f64>)> {
    let rows = output.iter().map(|line| Vec::from_iter(line.split(','))).filter(|cells| cells[0] == feeder);
    let values = Vec::from_iter(rows.map(|cells| (cells[2].parse().ok(), cells[3].parse().ok())));
    assert_eq!(values.len(), 96, "{feeder}");
    values
}

#[test]
fn a_forecast_finds_tomorrows_load_in_any_order_of_rows_and_short_quarters_do_not_lower_it() {
    let (weeks, mut rows) = (-14 * 96..=0, Vec::new());
    rows.extend(history("homes", weeks.clone()));
    rows.extend(history("factory", weeks.clone()));
    // It lacks last Monday, and the last three hours.
    rows.extend(history("gaps", weeks.clone().filter(|n| !(-671..-575).contains(n) && *n < -12)));
    // The half that is left may be the lighter one.
    for (feeder, meters, factor) in [("halved", 50, 0.5), ("thinned", 92, 1.0)] {
        rows.extend(history(feeder, -14 * 96..-80));
        rows.extend((-80..=0).map(|n| quarter_row(feeder, n, factor * load_kw(false, n), meters)));
    }
    // Its short quarters do not say what is due.
    rows.extend(history("unjudged", -14 * 96..-80));
    rows.extend(
        (-80..=0).map(|n| quarter_row("unjudged", n, 0.5 * load_kw(false, n), 50).replace(",50,100,", ",50,0,")),
    );
    // From the readings on: 8 of its 100 meters are silent, and quarter_load.sql makes up for them.
    let list = String::from_iter((0..100).map(|it| format!("M{it},measured,1,5\n")));
    let readings = Vec::from_iter((0..92).map(|it| format!("10:15:00,M{it},measured,0,1")));
    let measured = quarter_load(&list, &Vec::from_iter(readings.iter().map(String::as_str)));
    assert_eq!(measured, ["measured,92.0,92,92,100,100.0,40.0,0.0,,,"]);
    let output = forecast(&rows);
    for feeder in ["homes", "factory", "gaps", "halved", "unjudged", "thinned"] {
        // Two weeks have only one Monday to learn from.
        let (is_factory, mut missed_kw) = (feeder == "factory", 0.0);
        for (n, (kw, upper_kw)) in (1..).zip(ahead(&output, feeder)) {
            let (kw, upper_kw, mean) = (kw.unwrap(), upper_kw.unwrap(), mean_kw(is_factory, n));
            assert!(upper_kw > mean + 3.0, "{feeder} at {n}: {upper_kw}");
            missed_kw += (kw - mean).abs() / 96.0;
        }
        assert!(missed_kw < if is_factory { 20.0 } else { 2.5 }, "{feeder}: {missed_kw}");
    }
    rows.reverse();
    assert_eq!(forecast(&rows), output);
}

#[test]
fn a_glitch_or_an_outage_does_not_carry_the_forecast_away() {
    let with = |feeder, odd: &dyn Fn(i64) -> Option<f64>| {
        Vec::from_iter((-8 * 96..=0).map(|n| quarter_row(feeder, n, odd(n).unwrap_or(load_kw(false, n)), 100)))
    };
    let glitch = with("glitch", &|n| (n == -600).then_some(9999.0));
    let outage = with("outage", &|n| (-51..-3).contains(&n).then_some(0.0));
    let dip = with("dip", &|n| (-51..-3).contains(&n).then_some(20.0));
    let output = forecast(&[glitch, outage, dip].concat());
    for feeder in ["glitch", "outage"] {
        for (n, (kw, upper_kw)) in (1..).zip(ahead(&output, feeder)) {
            let mean = mean_kw(false, n);
            assert!(
                kw.unwrap() > mean - 10.0 && upper_kw.unwrap() < mean + 20.0,
                "{feeder} at {n}: {kw:?}, {upper_kw:?}"
            );
        }
    }
    // A dip is no outlier, and misleads the fit. The loads were from 20 to 225.
    assert!(ahead(&output, "dip").iter().all(|it| (-1.0..246.0).contains(&it.0.unwrap())));
}

#[test]
fn a_peak_or_a_shutdown_that_recurs_at_its_time_of_day_is_forecast() {
    let with = |feeder, odd: &dyn Fn(i64) -> Option<f64>| {
        let usual = |n| 30.0 + load_kw(false, n) - mean_kw(false, n);
        Vec::from_iter((-8 * 96..=0).map(|n| quarter_row(feeder, n, odd(n).unwrap_or(usual(n)), 100)))
    };
    let peak = with("peak", &|n| (n.rem_euclid(96) == 80 && n > -6 * 96).then_some(300.0));
    let night = with("night", &|n| (60..76).contains(&n.rem_euclid(96)).then_some(0.0));
    let output = forecast(&[peak, night].concat());
    assert!(ahead(&output, "peak")[79].0.unwrap() > 200.0);
    assert!(ahead(&output, "night")[59..75].iter().all(|it| it.0.unwrap() < 10.0 && it.1.is_some()));
}

#[test]
fn a_few_times_of_day_that_are_never_whole_get_the_bounds_of_their_neighbours() {
    let without = |feeder, lost: std::ops::Range<i64>| {
        history(feeder, (-8 * 96..=0).filter(|n: &i64| !lost.contains(&n.rem_euclid(96))))
    };
    let output = forecast(&[without("reboot", 70..72), without("hours", 70..78)].concat());
    let bounds = Vec::from_iter(ahead(&output, "reboot").into_iter().map(|it| it.1.unwrap()));
    assert!((70..72).all(|n| bounds[n - 1] > mean_kw(false, n as i64)), "{bounds:?}");
    assert_eq!(ahead(&output, "hours").iter().filter(|it| it.1.is_none()).count(), 8);
}

#[test]
fn a_young_or_silent_feeder_gets_its_earlier_days_or_nothing_and_no_bound() {
    let feeders = [("newborn", -23..=0), ("young", -150..=0), ("silent", -1300..=-200)];
    let output = forecast(&feeders.clone().map(|(feeder, quarters)| history(feeder, quarters)).concat());
    for (feeder, _) in feeders {
        for (n, (kw, upper_kw)) in (1..).zip(ahead(&output, feeder)) {
            assert_eq!((kw.is_some(), upper_kw), (feeder != "newborn" || n > 72, None), "{feeder} at {n}");
            assert!(kw.is_none_or(|kw| (kw - mean_kw(false, n)).abs() < 5.1), "{feeder} at {n}: {kw:?}");
        }
    }
}

#[test]
fn an_overload_is_ruled_out_only_with_a_rating_every_bound_and_room_for_the_silent_meters() {
    // The load now, its meters, and the forecast and its bound for quarter 5. The others are 10 and 20, and the rating is 100.
    let feeders = [
        ("calm", 10.0, 100, "90,100"),
        ("export", 10.0, 100, "-95,-85"),
        ("later", 10.0, 100, "90,101"),
        ("now", 101.0, 100, ","),
        ("now_in_part", 112.0, 85, "10,20"),
        ("roomy", 50.0, 92, "50,60"),
        ("tight", 50.0, 92, "60,70"),
        ("unbounded", 10.0, 100, "90,"),
        ("unrated", 10.0, 100, "10,20"),
    ];
    let (mut quarters, mut forecasts) = (QUARTERS_HEADER.to_owned(), FORECASTS_HEADER.to_owned());
    let mut ratings = "feeder_id,rating_kw\n".to_owned();
    for (feeder, kw, meters, fifth) in feeders {
        quarters += &quarter_row(feeder, 0, kw, meters);
        let row = |n| format!("{feeder},{},{},,0\n", quarter(n), if n == 5 { fifth } else { "10,20" });
        forecasts.extend((1..=96).map(row));
        ratings.extend((feeder != "unrated").then(|| format!("{feeder},100\n")));
    }
    let tables = [(QUARTERS, &*quarters), (FORECASTS, &forecasts), (example!("recipes/ratings_schema"), &ratings)];
    let expected = [
        "feeder_id,is_over,first_over,worst_kw,rating_kw",
        "calm,False,,100.0,100.0",
        "export,True,2027-01-04T01:00:00Z,105.0,100.0",
        "later,True,2027-01-04T01:00:00Z,101.0,100.0",
        "now,True,2027-01-03T23:45:00Z,101.0,100.0",
        "now_in_part,True,2027-01-03T23:45:00Z,112.0,100.0",
        "roomy,False,,60.0,100.0",
        "tight,,,70.0,100.0",
        "unbounded,,,90.0,100.0",
        "unrated,,,20.0,",
    ];
    assert_eq!(run_on(None, &tables, example!("recipes/overload")), expected);
}

/// `is_over` of F1, with a rating of 100, by all three recipes. A week of the quarter `usual` comes before the `last` ones.
fn chain(meters: &str, usual: &[&str], last: &[&[&str]]) -> String {
    chain_over(&quarter_load(meters, usual), &Vec::from_iter(last.iter().map(|it| quarter_load(meters, it))))
}

/// The same, from the results of `quarters`.
fn chain_over(usual: &[String], last: &[Vec<String>]) -> String {
    let first = 1 - last.len() as i64;
    let rows_of = |n: i64| {
        let loads = if n < first { usual } else { &last[(n - first) as usize] };
        String::from_iter(loads.iter().map(|it| format!("{},{it}\n", quarter(n))))
    };
    let table = |rows: String| format!("window_start,{QUARTER_COLUMNS}\n{rows}");
    let (history, present) = (table((-8 * 96..=0).map(rows_of).collect()), table(rows_of(0)));
    let window = Some(OwnWindow::Between(quarter(0)..quarter(1)));
    let forecast = run_on(window, &[(QUARTERS, &history)], example!("recipes/forecast")).join("\n");
    let ratings = (example!("recipes/ratings_schema"), "feeder_id,rating_kw\nF1,100\n");
    let output = run_on(None, &[(QUARTERS, &present), (FORECASTS, &forecast), ratings], example!("recipes/overload"));
    output[1].strip_prefix("F1,").unwrap().split(',').next().unwrap().to_owned()
}

#[test]
fn a_switched_meter_that_falls_silent_is_missed_on_its_new_feeder_until_it_is_heard_elsewhere() {
    let meters = "own,F1,1,60\nswitched,F2,1,99\nother,F2,1,70\ndead,F2,1,5\n";
    let (own, other) = ("10:15:00,own,F1,0,40", "10:15:00,other,F2,0,9");
    let [at_home, away] = ["10:15:00,switched,F2,0,80", "10:15:00,switched,F1,0,80"].map(|it| [own, other, it]);
    let after_the_switch = |last: &[&[&str]]| chain(meters, &at_home, &[&[&away[..]], last].concat());
    assert_eq!(after_the_switch(&[]), "True");
    assert_eq!(after_the_switch(&[&[own, other]]), "");
    assert_eq!(after_the_switch(&[&[own, other][..]; 3]), "");
    assert_eq!(after_the_switch(&[&[own, other], &at_home]), "False");
    // It has been heard at home since, so this silence is F2's alone.
    assert_eq!(after_the_switch(&[&at_home, &[own]]), "False");
}

#[test]
fn a_switch_ties_no_feeder_to_the_other_silent_meters_of_the_old_one() {
    let list = |feeder, peak_kw| format!("own,F1,1,60\nswitched,{feeder},1,{peak_kw}\nother,F2,1,70\ndead,F2,1,90\n");
    let (own, other) = ("10:15:00,own,F1,0,40", "10:15:00,other,F2,0,9");
    let [at_home, away] = ["10:15:00,switched,F2,0,2", "10:15:00,switched,F1,0,2"].map(|it| [own, other, it]);
    let (large, small) = (list("F2", 80), list("F2", 4));
    assert_eq!(chain(&large, &at_home, &[&away, &[own], &away]), "False");
    assert_eq!(chain(&small, &at_home, &[&away, &[own, other]]), "False");
    let relisted = [quarter_load(&large, &away), quarter_load(&list("F1", 80), &away)];
    assert_eq!(chain_over(&quarter_load(&large, &at_home), &relisted), "False");
}

#[test]
fn a_switched_meter_that_is_silent_is_missed_though_another_like_it_has_come() {
    let (meters, own) = ("own,F1,1,60\nfirst,F2,1,80\nsecond,F2,1,80\n", "10:15:00,own,F1,0,40");
    let usual = [own, "10:15:00,first,F2,0,2", "10:15:00,second,F2,0,2"];
    let last: [&[&str]; 2] = [&[own, "10:15:00,first,F1,0,2", usual[2]], &[own, "10:15:00,second,F1,0,2"]];
    assert_eq!(chain(meters, &usual, &last), "");
}

#[test]
fn a_switched_meter_that_is_heard_in_part_is_allowed_for_on_its_new_feeder() {
    let (meters, own) = ("own,F1,1,60\nswitched,F2,3,90\ndead,F2,1,90\n", "10:15:00,own,F1,0,40");
    let at_home = [own, "10:15:00,switched,F2,0,2", "10:20:00,switched,F2,0,2", "10:25:00,switched,F2,0,2"];
    let away = [own, "10:15:00,switched,F1,0,2", "10:20:00,switched,F1,0,2", "10:25:00,switched,F1,0,2"];
    assert_eq!(chain(meters, &at_home, &[&away, &away[..2]]), "");
    assert_eq!(chain(meters, &at_home, &[&away[..2]]), "");
    assert_eq!(chain(meters, &at_home, &[&away[..2], &away]), "False");
}

#[test]
fn known_issue_a_switched_meter_that_was_not_heard_on_its_new_feeder_within_the_lookback_is_not_missed_there() {
    assert_eq!(chain("own,F1,1,60\nswitched,F2,1,99\n", &["10:15:00,own,F1,0,40"], &[]), "False");
}

/// A meter draws 90 kW and may draw 300, so one minute could make its mean 104. Its last quarter has these minutes.
fn with_minutes(is_heard: fn(&u32) -> bool) -> String {
    let rows = |is_heard: fn(&u32) -> bool| {
        Vec::from_iter((0..15).filter(is_heard).map(|minute| format!("10:{}:00,M,F1,0,90", 15 + minute)))
    };
    let [usual, last] = [rows(|_| true), rows(is_heard)];
    let [usual, last] = [&usual, &last].map(|it| Vec::from_iter(it.iter().map(String::as_str)));
    chain("M,F1,15,300\n", &usual, &[&last])
}

#[test]
fn a_meter_may_have_drawn_its_peak_while_its_readings_are_late() {
    assert_eq!([with_minutes(|&it| it < 14), with_minutes(|&it| it > 0)], ["", ""]);
    assert_eq!(with_minutes(|it| !(5..10).contains(it)), "");
    assert_eq!(with_minutes(|_| true), "False");
}

#[test]
fn a_short_hole_in_the_middle_of_a_quarter_may_be_late_unless_the_feeder_usually_lacks_as_much() {
    assert_eq!(with_minutes(|&it| it != 7), "");
    let minutes = Vec::from_iter((15..30).map(|minute| format!("10:{minute}:00,M,F1,0,90")));
    let without = |minute| Vec::from_iter(minutes.iter().map(String::as_str).filter(|it| !it.contains(minute)));
    assert_eq!(chain("M,F1,15,300\n", &without(":20:"), &[&without(":22:")]), "False");
}

#[test]
fn a_switched_meters_short_hole_is_allowed_for_on_its_new_feeder() {
    let rows = |feeder, hole| {
        let minutes = (15..30).filter(move |&it| it != hole).map(|it| format!("10:{it}:00,switched,{feeder},0,50"));
        Vec::from_iter(minutes.chain(["10:15:00,own,F1,0,40".into()]))
    };
    let all = [rows("F2", 0), rows("F1", 0), rows("F1", 22)];
    let [at_home, away, with_hole] = all.each_ref().map(|it| Vec::from_iter(it.iter().map(String::as_str)));
    let meters = "own,F1,1,60\nswitched,F2,15,300\n";
    assert_eq!([&away, &with_hole].map(|last| chain(meters, &at_home, &[last])), ["False", ""]);
}

/// `is_over` of a feeder on which one meter reads `own_kw`. The other owes six readings, and gives these minutes and values.
fn with_six_due(own_kw: i32, last: &[(f64, i32)]) -> String {
    let rows = |readings: &[(f64, i32)]| {
        let row = |&(minute, kw): &(f64, i32)| {
            format!("10:{}:{:02},M,F1,0,{kw}", 15 + minute as u32, (minute.fract() * 60.0) as u32)
        };
        Vec::from_iter(readings.iter().map(row).chain([format!("10:15:00,own,F1,0,{own_kw}")]))
    };
    let all = [rows(&[0.0, 2.5, 5.0, 7.5, 10.0, 12.5].map(|it| (it, 0))), rows(last)];
    let [usual, last] = all.each_ref().map(|it| Vec::from_iter(it.iter().map(String::as_str)));
    chain("own,F1,1,99\nM,F1,6,50\n", &usual, &[&last])
}

#[test]
fn readings_beyond_those_due_do_not_make_up_for_time_that_lacks() {
    assert_eq!(with_six_due(60, &[0.0, 0.5, 1.0, 1.5, 2.0, 2.5].map(|it| (it, 0))), "");
    assert_eq!(with_six_due(95, &[0.0, 1.0, 2.0, 3.0, 4.0, 5.0, 9.0].map(|it| (it, 0))), "");
    assert_eq!(with_six_due(99, &[0.5, 2.5, 5.0, 7.5, 10.0, 12.0].map(|it| (it, 0))), "False");
}

#[test]
fn a_battery_that_is_heard_only_while_it_exports_hides_no_load() {
    let silent_kw = |rows: &[&str]| {
        let load = quarter_load("own,F1,1,200\nbattery,F1,6,90\n", rows).remove(0);
        load.split(',').nth(6).unwrap().to_owned()
    };
    // 70 kW are counted, and 150 + 90 may have flowed. So it is the other way round.
    assert_eq!(silent_kw(&["10:15:00,own,F1,0,150", "10:15:00,battery,F1,0,-80"]), "170.0");
    assert_eq!(silent_kw(&["10:15:00,own,F1,0,-79", "10:15:00,battery,F1,0,80"]), "168.0");
    assert_eq!(silent_kw(&["10:15:00,own,F1,0,150", "10:15:00,battery,F1,0,80"]), "90.0");
}

#[test]
fn a_meter_that_is_switched_in_mid_quarter_counts_on_each_feeder_for_its_time_there() {
    let rows = ["10:15:00,own,F1,0,125", "10:15:00,G,F1,0,-90", "10:20:00,G,F2,0,-90", "10:25:00,G,F2,0,-90"];
    let loads = quarter_load("own,F1,1,150\nG,F1,3,90\nother,F2,1,1\n", &rows);
    assert_eq!(Vec::from_iter(loads.iter().map(|it| it.split(',').nth(1).unwrap())), ["95.0", "-60.0"]);
}

#[test]
fn a_feeder_whose_meters_are_all_heard_elsewhere_is_safe() {
    let (meters, other) = ("own,F1,1,120\nother,F2,1,9\n", "10:15:00,other,F2,0,5");
    assert_eq!(chain(meters, &["10:15:00,own,F1,0,40", other], &[&["10:15:00,own,F2,0,40", other]]), "False");
}

#[test]
fn a_switch_from_a_feeder_that_has_left_the_list_is_no_longer_allowed_for() {
    let list = |feeder| format!("own,F1,1,60\nswitched,{feeder},1,90\n");
    let own = "10:15:00,own,F1,0,40";
    let [on_f1, on_f2, on_f3] = ["F1", "F2", "F3"].map(|it| format!("10:15:00,switched,{it},0,2"));
    let last = [(list("F2"), &[own, &on_f1][..]), (list("F2"), &[own]), (list("F3"), &[own, &on_f3])];
    let (usual, last) = (quarter_load(&list("F2"), &[own, &on_f2]), last.map(|it| quarter_load(&it.0, it.1)));
    assert_eq!([chain_over(&usual, &last[..2]), chain_over(&usual, &last)], ["", "False"]);
}

/// `is_over` of F1, whose guest from F2 falls silent. Then F2 leaves the list, which gets the meters `listed`.
fn after_the_guests_feeder_left(listed: &str, heard: &[&str]) -> String {
    let (before, own) = ("own,F1,1,60\nswitched,F2,1,90\n", "10:15:00,own,F1,0,40");
    let last = [
        quarter_load(before, &[own, "10:15:00,switched,F1,0,2"]),
        quarter_load(before, &[own]),
        quarter_load(&format!("own,F1,1,60\n{listed}"), &[&[own], heard].concat()),
    ];
    chain_over(&quarter_load(before, &[own, "10:15:00,switched,F2,0,2"]), &last)
}

#[test]
fn a_silent_guest_is_missed_though_its_listed_feeder_is_renamed() {
    assert_eq!(after_the_guests_feeder_left("switched,F3,1,90\n", &[]), "");
}

#[test]
fn known_issue_a_guest_from_a_retired_feeder_is_missed_while_other_meters_are_silent() {
    assert_eq!(after_the_guests_feeder_left("switched,F3,1,90\ndead,F4,1,90\n", &["10:15:00,switched,F3,0,2"]), "");
}

/// The results of `quarters` for a meter of 90 kW with readings in these minutes, beside one of 45 kW on F1.
fn with_a_switch(listed_on: &str, on_f1: &[u32], on_f2: &[u32]) -> Vec<String> {
    let row = |feeder: &str, minute: &u32| format!("10:{minute}:00,M,{feeder},0,90");
    let rows = Vec::from_iter(on_f1.iter().map(|it| row("F1", it)).chain(on_f2.iter().map(|it| row("F2", it))));
    let rows = Vec::from_iter(rows.iter().map(String::as_str).chain(["10:15:00,own,F1,0,45"]));
    quarter_load(&format!("M,{listed_on},3,90\nown,F1,1,45\nother,F2,1,1\n"), &rows)
}

#[test]
fn a_switched_meters_time_on_a_feeder_does_not_depend_on_how_often_it_reports() {
    let loads = with_a_switch("F1", &[15, 20], &[25, 26, 27, 28, 29]);
    assert_eq!(Vec::from_iter(loads.iter().map(|it| it.split(',').nth(1).unwrap())), ["105.0", "30.0"]);
}

#[test]
fn a_meter_that_comes_back_within_a_quarter_is_allowed_for_on_both_feeders() {
    for listed_on in ["F1", "F2"] {
        let usual = with_a_switch(listed_on, &[], &[15, 20, 25]);
        let last = [with_a_switch(listed_on, &[17, 22], &[15, 16, 28, 29]), usual.clone()];
        assert_eq!([chain_over(&usual, &last[..1]), chain_over(&usual, &last)], ["", "False"], "{listed_on}");
    }
}

#[test]
fn a_meter_whose_readings_name_a_misspelt_feeder_is_missed_on_its_own() {
    let (meters, own) = ("own,F1,1,60\nlarge,F1,1,90\n", "10:15:00,own,F1,0,40");
    let usual = [own, "10:15:00,large,F1,0,5"];
    assert_eq!(chain(meters, &usual, &[&[own, "10:15:00,large,f1,0,80"]]), "");
    assert_eq!(chain(meters, &usual, &[]), "False");
}
