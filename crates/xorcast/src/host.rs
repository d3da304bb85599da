//! What the program asks of the machine that it runs on.

pub fn now_unix_ms() -> i64 {
    chrono::Utc::now().timestamp_millis()
}

pub fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}
