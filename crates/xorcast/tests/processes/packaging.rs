//! Collectors join the box's group, so that group must not read the box's keys.

const MANUAL: &str = include_str!("../../../../docs/operations/deployment.md");
const POSTINST: &str = include_str!("../../../../packaging/postinst");

/// The mode that follows `word` on the line that also names the box's file.
fn mode_after(text: &str, word: &str) -> u32 {
    let mut lines = text.lines().filter(|line| line.contains("/etc/xorcast/box.toml"));
    let (_, rest) = lines.find_map(|line| line.split_once(word)).expect("no line sets its mode");
    u32::from_str_radix(rest.split_whitespace().next().unwrap(), 8).unwrap()
}

#[test]
fn only_the_box_can_read_its_keys_after_an_installation_or_an_upgrade() {
    assert_eq!(mode_after(MANUAL, "install -m") & 0o077, 0);
    assert_eq!(mode_after(POSTINST, "chmod") & 0o077, 0);
}
