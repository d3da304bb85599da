"""Runs the commands of the README and the guide, straight from their pages. Usage: manual_check.py PATH_TO_XORCAST"""

import re
import subprocess
import sys
import tempfile
import unittest
from pathlib import Path

PROGRAM = Path(sys.argv.pop(1)).resolve()
PROJECT = Path(__file__).resolve().parents[2]


def blocks(text: str, language: str) -> list[str]:
    return re.findall(rf"^```{language}\n(.*?)^```", text, re.DOTALL | re.MULTILINE)


def run(commands: str) -> str:
    """Gives what they print."""
    start = "PATH=$PWD:$PATH; trap 'xorcast cluster down --cluster grid >&2' EXIT\n"
    with tempfile.TemporaryDirectory() as folder:
        Path(folder, "examples").symlink_to(PROJECT / "examples")
        Path(folder, "xorcast").symlink_to(PROGRAM)
        return subprocess.check_output(
            ["bash", "-ec", start + commands], cwd=folder, text=True
        )


class Manual(unittest.TestCase):
    def test_the_five_commands_of_the_readme(self) -> None:
        text = (PROJECT / "README.md").read_text().split("Five commands")[1]
        printed = run(f"{{ {blocks(text, 'sh')[0]} }} >&2; cat peaks.csv")
        self.assertEqual(printed, "meter_id,peak_kw\nM1,1.500\n")

    def test_the_guide_prints_what_it_shows(self) -> None:
        page = (PROJECT / "docs/guide.md").read_text()
        *steps, stop = blocks(page, "sh")
        (panel,) = blocks(page, "sql")
        panel = re.sub(
            r"\$__timeFilter\((\w+)\)", r"\1 BETWEEN '$(at -3600)' AND '$LAST'", panel
        )
        console = 'curl -fsS "${API[0]}"\n'
        grafana = f'psql "postgresql://me@$PG/provisional" --csv <<SQL\n{panel}SQL\n'
        printed = run("".join(steps) + console + grafana + stop)
        provisional, final, answers = blocks(page, "csv")
        island = "feeder,readings,due,peak_kw,missing_share\nF1,0,2,,1\nF2,1,2,9.9,0.5"
        self.assertIn(island, page)
        for shown in [provisional, final, island, answers, "<title>xorcast"]:
            self.assertIn(shown, printed)
        # From the island, and then from the grid.
        self.assertEqual(printed.count("FIRING overload F2 "), 2)
        self.assertRegex(printed, r"time,metric,peak_kw\n(.+),F1,2.5\n\1,F2,6.5\n")


if __name__ == "__main__":
    unittest.main()
