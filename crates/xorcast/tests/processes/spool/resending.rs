//! A file that comes again keeps its rows, whatever its route and the table's options are by then.

use reqwest::Method;
use serde_json::json;

use super::{File, SCHEMA, Spools};
use crate::harness::{eventually, expect};

const YEAR_S: i64 = 366 * 86_400;

impl Spools {
    pub(super) fn alter(&self, change: &str) {
        let mut alter = self.site.command("table alter --cluster c --sql");
        expect(alter.arg(format!("ALTER TABLE t {change}")).spawn().unwrap(), 0);
    }

    /// The count and the sum of all the table's rows.
    fn totals(&self) -> String {
        self.select("count(*), sum(v)")
    }

    fn select(&self, what: &str) -> String {
        let mut sql = self.site.command("sql --cluster c --provisional");
        let sql = sql.arg(format!("SELECT {what} FROM t WHERE ts > '2000-01-01'"));
        String::from_utf8(expect(sql.spawn().unwrap(), 0).stdout).unwrap().lines().last().unwrap().to_owned()
    }

    fn load(&self, file: &File) -> String {
        self.site.write(&file.name, std::str::from_utf8(&file.bytes).unwrap());
        self.run(&format!("load --table t --source @x {}", file.name))
    }

    fn with_values(&self, values: &[(i64, &str)]) -> File {
        let rows =
            String::from_iter(values.iter().map(|&(second, value)| format!("{},a,{value}\n", self.time(second))));
        File::new("a.csv", format!("ts,k,v\n{rows}"))
    }
}

#[test]
fn a_copy_that_takes_the_place_of_one_out_of_reach_is_read_by_the_options_of_the_first() {
    let spools = Spools::on("--segments 3 --nodes-per-segment 3 -s 1", &["n006/@x", "n000/@x"]);
    let file = spools.with_values(&[(0, "5"), (1, "-999")]);
    spools.deliver_whole("n006/@x", 0, &file);
    let job = spools.ends_final(0, "a,2,-994\n")["job_id"].as_str().unwrap().to_owned();
    spools.alter("SET (null = '-999')");
    spools.fault("kill n006 n007 n008");
    spools.deliver("n000/@x", &file);
    spools.ends_final(0, "a,2,-994\n");
    spools.run(&format!("audit verify --job-id {job}"));
}

#[test]
fn loaded_history_keeps_the_rows_that_a_spool_would_set_aside() {
    let spools = Spools::stretched(360, SCHEMA, "--nodes-per-segment 3", &["n000/@x"]);
    let file = spools.file("a.csv", "a", (0..600).map(|day| -day * 86_400 / 360).chain([-2 * YEAR_S / 360]));
    spools.load(&file);
    spools.deliver("n000/@x", &file);
    assert_eq!((spools.totals().as_str(), spools.folder("n000/@x").join("refused").exists()), ("601,601", false));
}

#[test]
fn options_for_later_files_neither_refuse_an_earlier_one_nor_add_to_it() {
    let spools = Spools::with_schema(&SCHEMA.replace("WITH (", "WITH (bad_rows_percent = 50, "), &["n000/@x"]);
    let file = spools.with_values(&[(0, "5"), (1, "n/a"), (10, "7")]);
    spools.load(&file);
    for change in ["SET (null = 'n/a')", "SET (delimiter = ';')"] {
        spools.alter(change);
        assert_eq!(spools.load(&file), "2 rows of 1 file had been loaded before\n");
        spools.deliver("n000/@x", &file);
        spools.site.ok(&format!("{} --source @x", spools.ingest("n001", 0, &[&file], None)));
    }
    spools.vouch("n000/@x", 0, &[&file]);
    spools.ends_final(0, "a,1,5\n");
}

#[test]
fn an_added_column_brings_no_later_option_with_it() {
    let spools = Spools::new(&["n000/@x"]);
    let file = File::new("a.csv", format!("ts,k,v,pf\n{},a,-999,9\n", spools.time(0)));
    spools.load(&file);
    spools.alter("ADD COLUMN pf INTEGER, SET (null = '-999')");
    spools.load(&file);
    assert_eq!(spools.totals(), "1,-999");
}

#[test]
fn an_added_column_is_read_by_later_options_that_change_no_stored_value() {
    for marker in ["-999", "NA"] {
        let spools = Spools::new(&["n000/@x"]);
        let file = File::new("a.csv", format!("ts,k,v,pf\n{0},a,1,9\n{0},b,2,{marker}\n", spools.time(0)));
        spools.load(&file);
        spools.alter(&format!("ADD COLUMN pf INTEGER, SET (null = '{marker}')"));
        spools.load(&file);
        spools.alter("SET (null = '9')");
        assert_eq!(spools.load(&file), "2 rows of 1 file had been loaded before\n");
        spools.deliver("n000/@x", &file);
        assert_eq!(spools.select("sum(v), sum(pf)"), "3,9");
    }
}

#[test]
fn a_later_marker_that_is_in_both_an_added_and_a_stored_column_refuses_the_copy() {
    let spools = Spools::new(&["n000/@x"]);
    spools.load(&File::new("a.csv", format!("ts,k,v,pf\n{},a,-999,-999\n", spools.time(0))));
    spools.alter("ADD COLUMN pf INTEGER, SET (null = '-999')");
    let said = spools.site.command("load --cluster c --table t --source @x a.csv").output().unwrap().stderr;
    assert!(String::from_utf8(said).unwrap().contains("withdraw the file first"));
    assert_eq!(spools.select("sum(v), count(pf)"), "-999,0");
}

#[test]
fn a_file_that_has_all_its_columns_is_not_stored_anew_after_an_alteration() {
    let spools = Spools::new(&[]);
    let file = File::new("a.csv", format!("ts,k,v,pf\n{},a,1,9\n", spools.time(0)));
    spools.alter("ADD COLUMN pf INTEGER");
    spools.load(&file);
    let first = spools.ends_final(0, "a,1,1\n");
    for change in ["SET (give_up_after_seconds = 3600)", "ADD COLUMN other INTEGER"] {
        spools.alter(change);
        assert!(spools.load(&file).contains("had been loaded before"));
        let job = spools.ends_final(0, "a,1,1\n");
        assert_eq!((&job["job_id"], &job["outdated"]), (&first["job_id"], &json!(false)));
    }
}

#[test]
fn a_folder_that_gives_no_value_does_not_hide_a_copy_beside_one_that_does() {
    let spools = Spools::new(&[]);
    for day in ["export=1", "export=2"] {
        std::fs::create_dir_all(spools.site.path(&format!("{day}/k=a"))).unwrap();
        spools.site.write(&format!("{day}/k=a/a.csv"), &format!("ts,v\n{},1\n", spools.time(0)));
        spools.run(&format!("load --table t {day}"));
    }
    assert!(spools.run("table feeds --table t").contains("may be a copy"));
}

#[test]
fn a_compressed_file_that_was_refused_and_withdrawn_is_known_in_another_packing() {
    let spools = Spools::new(&["n000"]);
    let file = File::new("a.csv", format!("ts~k~v\n{}~a~1\n", spools.time(0)));
    spools.deliver_whole("n000", 0, &file.gzipped());
    spools.operate(&format!("withdraw --node n000 --window {} --file a.csv.gz", spools.window(0)));
    spools.alter("SET (delimiter = '~')");
    spools.deliver_whole("n000", 0, &file);
    assert!(spools.operate("feeds").contains("was withdrawn"));
}

#[test]
fn a_load_whose_added_column_has_a_bad_value_is_told_the_file_and_the_cure() {
    let spools = Spools::with_schema(&SCHEMA.replace("WITH (", "WITH (bad_rows_percent = 50, "), &[]);
    spools.load(&File::new("a.csv", format!("ts,k,v,pf\n{0},a,1,9\n{0},b,2,n/a\n", spools.time(0))));
    spools.alter("ADD COLUMN pf INTEGER");
    spools.site.fails("load --cluster c --table t --source @x a.csv", 2, "a.csv: these bytes were taken before");
}

#[test]
fn a_job_counts_the_bad_rows_of_its_lookup_table() {
    let spools = Spools::new(&[]);
    spools.site.write("l.sql", "CREATE TABLE l (k VARCHAR, w BIGINT) WITH (lookup = true, bad_rows_percent = 50)");
    spools.site.write("l.csv", "k,w\na,1\nb,n/a\nc,3\n");
    spools.site.write("join.sql", "SELECT sum(v * w) FROM t JOIN l USING (k)");
    spools.run("table create --schema l.sql");
    spools.run("ingest --node n000 --table l l.csv");
    spools.load(&spools.file("a.csv", "a", [0]));
    spools.run(&format!("submit --job-id j --sql join.sql --output j.csv --window {}", spools.window(0)));
    assert_eq!(spools.site.ok_json("job show --cluster c --job-id j")["set_aside_rows"], 1);
}

#[test]
fn a_lookup_version_that_is_stored_again_keeps_its_values() {
    let spools = Spools::on("--nodes-per-segment 12 -s 1 -r 2", &["n000"]);
    let rows = String::from_iter((0..5000).map(|it| format!("{},-999\n", File::new("", it.to_string()).sha256())));
    spools.site.write("l.sql", "CREATE TABLE l (name VARCHAR, w BIGINT) WITH (lookup = true)");
    spools.site.write("l.csv", &format!("name,w\n{rows}"));
    spools.site.write("join.sql", "SELECT sum(v * w) FROM t, l");
    spools.run("table create --schema l.sql");
    spools.run("ingest --node n000 --table l l.csv");
    spools.deliver_whole("n000", 0, &spools.file("a.csv", "a", [0]));
    spools.run(&format!("submit --job-id j --sql join.sql --output j.csv --provisional --window {}", spools.window(0)));
    let mut alter = spools.site.command("table alter --cluster c --sql");
    expect(alter.arg("ALTER TABLE l SET (null = '-999')").spawn().unwrap(), 0);
    let status = spools.site.ok_json("status --cluster c --json");
    let others = status["boxes"].as_array().unwrap().iter().skip(1).filter(|it| it["is_voter"] == false);
    let away = Vec::from_iter(others.take(4).map(|it| it["name"].as_str().unwrap())).join(" ");
    spools.fault(&format!("kill {away}"));
    spools.run("ingest --node n000 --table l l.csv");
    spools.fault(&format!("restart {away}"));
    spools.run("audit verify --job-id j");
}

#[tokio::test]
async fn equal_bytes_under_folders_that_give_other_values_are_not_taken_for_a_repeat() {
    let spools = Spools::with_schema(&SCHEMA.replace("v BIGINT", "v BIGINT, PRIMARY KEY (k, ts)"), &["n000"]);
    let (client, token) = (reqwest::Client::builder().no_proxy().build().unwrap(), spools.site.read("c/admin.token"));
    let call = async |method, path: &str, body: String| {
        let url = format!("{}/v1/{path}", spools.site.node(1)["api"].as_str().unwrap());
        client.request(method, url).bearer_auth(token.trim()).body(body).send().await.unwrap().text().await.unwrap()
    };
    for (key, folder, answer) in
        [("k1", "k=a", "\"is_new\":true"), ("k2", "k=a", "\"is_new\":false"), ("k3", "k=b", "xorcast load")]
    {
        call(Method::PUT, &format!("upload?key={key}"), format!("ts,v\n{},1\n", spools.time(0))).await;
        let files = [json!({ "name": format!("{folder}/r.csv"), "key": key })];
        let request = json!({ "table": "t", "window": spools.window(0).to_string(), "files": files });
        let said = call(Method::POST, "ingest", request.to_string()).await;
        assert!(said.contains(answer), "{said}");
    }
}

#[test]
fn a_copy_that_cannot_be_read_as_the_first_was_leaves_its_window_final() {
    let spools = Spools::new(&["n000"]);
    let [some, all] = [("a", "9"), ("b", "NA")].map(|(key, value)| {
        File::new(key, format!("ts,k,v,pf\n{0},{key},1,{value}\n{0},{key},1,NA\n", spools.time(0)))
    });
    spools.vouch("n000", 0, &[&some, &all]);
    let send = || [&some, &all].into_iter().for_each(|file| spools.deliver("n000", file));
    send();
    spools.alter("ADD COLUMN pf INTEGER");
    eventually("both are set aside", || {
        send();
        spools.folder("n000").join("refused").exists() && spools.refused("n000").len() == 2
    });
    spools.ends_final(0, "a,2,2\nb,2,2\n");
    assert!(spools.refused("n000").iter().all(|(_, why)| why.contains("still count")));
}

#[test]
fn equal_files_that_were_kept_stay_final_when_the_first_ones_box_is_gone() {
    let spools = Spools::on("--nodes-per-segment 5 -s 1", &["n004", "n003"]);
    let file = spools.file("a.csv", "a", 0..10);
    spools.deliver("n004", &file);
    spools.deliver_whole("n003", 0, &file);
    spools.vouch("n004", 0, &[&file]);
    let keep = format!("dismiss --keep-rows --window {}", spools.window(0));
    spools.operate(&keep);
    spools.ends_final(0, "a,20,20\n");
    spools.fault("kill n004");
    spools.operate("stop-feeding --node n004");
    spools.operate(&keep);
    assert_eq!(spools.ends_final(0, "a,20,20\n")["withdrawn_input"], false);
}

#[tokio::test]
async fn a_write_that_is_repeated_after_an_alteration_mends_its_lost_file() {
    let spools = Spools::with_schema(&SCHEMA.replace("v BIGINT", "v BIGINT, PRIMARY KEY (k, ts)"), &[]);
    // No connection outlasts the restarts.
    let client = reqwest::Client::builder().no_proxy().pool_max_idle_per_host(0).build().unwrap();
    let token = spools.site.read("c/admin.token");
    let api = spools.site.node(1)["api"].as_str().unwrap().to_owned();
    let url = format!("{api}/v1/write?table=t&source=x&ack=grid");
    let stored_after_write = async || {
        let write = client.post(&url).bearer_auth(token.trim()).body(spools.file("a.csv", "a", 0..3).bytes);
        write.send().await.unwrap().error_for_status().unwrap();
        let windows = client.get(format!("{api}/v1/windows?table=t")).bearer_auth(token.trim()).send().await.unwrap();
        serde_json::from_str::<serde_json::Value>(&windows.text().await.unwrap()).unwrap()[0]["input"]["rows"].clone()
    };
    assert_eq!([stored_after_write().await, stored_after_write().await], [3, 3]);
    for alteration in ["ADD COLUMN pf INTEGER", "SET (lateness_seconds = 5)"] {
        spools.alter(alteration);
        spools.lose_packs();
        assert_eq!(stored_after_write().await, 3);
        spools.site.ok(&format!("{} --provisional", spools.submit(0)));
        assert_eq!(spools.rows(), "a,3,3\n");
    }
}
