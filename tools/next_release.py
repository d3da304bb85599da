#!/usr/bin/env python3
"""Builds a make-believe next release from this one, for rolling_drill.py. It prints the program's path.

It differs as a real one would: in a rule of the log, in messages, in stored records and in its engine. So this file also shows
how a release keeps such changes back until the upgrade is finalized.
"""

import argparse
import os
import shutil
import subprocess
import sys
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
TARGET = ROOT / os.environ.get("CARGO_TARGET_DIR", "target")
PROGRAM = "xorcast-next"
SELDOM_BUSY = ["xorcast", "xorcast-legacy", "xorcast-postgres"]
# What the next release puts before each line of the audit log, and into each box's catalog/witness.
AUDIT_MARK, RECORD_MARK = "[next] ", "a record of the next release"

# A file, some text that it has once, and what takes that text's place. "§" stands for the text itself.
CHANGES = [
    ("model/src/engine.rs", 'env!("CARGO_PKG_VERSION").to_owned()', '§ + "-next"'),
    ("log/src/version.rs", 'let name = env!("CARGO_PKG_VERSION").into();', 'let name = concat!(env!("CARGO_PKG_VERSION"), "-next").into();'),
    ("log/src/version.rs", "= 1..=4;", "= 4..=5;"),
    # The engine gives every key another token, so a job on both would split keys. No flag hides that.
    ("model/src/engine.rs", "pub const STAGE_SEMANTICS: u32 =", "§ 1000 +"),
    ("query/src/run/token.rs", "xxh3_64(row.data()) as Token", "(xxh3_64(row.data()) >> 32) as Token"),
    # Two of its jobs' requests have each other's number.
    ("job/src/protocol/mod.rs", "const SERVICE: Service = Service($service);", "const SERVICE: Service = Service(match $service { 48 => 50, 50 => 48, same => same });"),
    # A rule of the log, which holds from the entry that raises the version.
    ("book/src/state.rs", "pub struct State {", "§\n    #[cbor(skip)]\n    pub marks_audit: bool,"),
    ("book/src/state.rs", "pub(crate) fn record(&mut self, by: Stamp, what: String) {",
     f'§\n        let what = if self.marks_audit {{ format!("{AUDIT_MARK}{{what}}") }} else {{ what }};'),
    ("catalog/src/machine.rs", "self.0.set_rules(Rules::of(version));", "§ self.0.marks_audit = version >= 5;"),
    ("book/src/restoring.rs", "self.set_rules(own.rules());", "§ self.marks_audit = own.marks_audit;"),
    # A field of a message, which this release skips.
    ("log/src/message.rs", "pub struct LeaderInfo {", "§\n    #[n(99)]\n    pub next: Option<u64>,"),
    ("log/src/leadership.rs", "engines: self.engines.borrow().clone(),", "§ next: Some(2),"),
    # A request and a record that this release cannot read.
    ("log/src/message.rs", "pub enum Request {",
     '§\n    #[n(99)]\n    WitnessNext(#[cbor(n(0), with = "foreign")] LogId, #[n(1)] Vec<String>),'),
    ("log/src/service.rs", "Request::Witness { entry, jobs } =>", "Request::WitnessNext(entry, jobs) | §"),
    ("log/src/leadership.rs", "self.have_most_boxes_note(Request::Witness { entry: self.applied(), jobs })",
     ("self.have_most_boxes_note(match self.cluster_version() { 4 => Request::Witness { entry: self.applied(), jobs }, "
     "_ => Request::WitnessNext(self.applied(), jobs) })")),
    ("log/src/witness.rs", "    Voters(#[cbor(n(0), with = \"foreign\")] LogId, #[n(1)] BTreeSet<NodeId>),", "§\n    #[n(99)]\n    Next(#[n(0)] String),"),
    ("log/src/witness.rs", "Record::JobStarted(id) => self.job_ids.push(id),", "§ Record::Next(_) => {}"),
    ("log/src/witness.rs", "let identity = Record::Identity(context.config.identity);",
     f'§\n        new.extend((context.cluster_version() >= 5).then(|| Record::Next("{RECORD_MARK}".into())));'),
]  # fmt: skip


def change(tree: Path) -> None:
    for name, old, new in CHANGES:
        path = tree / "crates" / name
        text = path.read_text()
        if text.count(old) != 1:
            sys.exit(f"{name} no longer has this once, so mend {Path(__file__).name}: {old}")
        path.write_text(text.replace(old, new.replace("§", old)))


def build() -> Path:
    """In this tree's target folder, whose libraries it uses. Our own crates get other settings, and so other files."""
    tree = TARGET / "next-release"
    shutil.rmtree(tree, ignore_errors=True)
    for name in subprocess.check_output(["git", "ls-files"], cwd=ROOT, text=True).splitlines():
        (tree / name).parent.mkdir(parents=True, exist_ok=True)
        shutil.copy(ROOT / name, tree / name)
    change(tree)
    with (tree / "crates/xorcast/Cargo.toml").open("a") as manifest:
        manifest.write(f'\n[[bin]]\nname = "{PROGRAM}"\npath = "src/main.rs"\n')
    packages = ["xorcast" if it.name == "xorcast" else f"xorcast-{it.name}" for it in (tree / "crates").iterdir()]
    settings = [
        f"--config=profile.release.package.{package}.{setting}"
        for package in packages
        for setting in ["opt-level=0" if package in SELDOM_BUSY else "opt-level=1", "codegen-units=256"]
    ]
    # With an example, the libraries get the features that `cargo test --workspace` gave them.
    targets = ["--workspace", "--bin", PROGRAM, "--example", "make", "--target-dir", str(TARGET)]
    # From inside the copy, cargo would join two .cargo/config.toml, and rebuild every library for the doubled flags.
    targets += ["--manifest-path", str(tree / "Cargo.toml")]
    subprocess.run(["cargo", "build", "--quiet", "--locked", "--release", *targets, *settings], cwd=ROOT, check=True)
    return TARGET / "release" / PROGRAM


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--only-change", type=Path, metavar="TREE", help="change these sources, and build nothing")
    args = parser.parse_args()
    if args.only_change:
        change(args.only_change)
    else:
        print(build())


if __name__ == "__main__":
    main()
