"""`sitelog log dump` on the files of a real node."""

import json

from ..support.cluster import run_sitelog


def test_dump_lists_positions_and_reports_damage(make_cluster):
    cluster = make_cluster()
    with cluster.connect_primary() as client:
        position = client.run_command("ACCOUNT.CREATE", "dumped-account").decode()
    cluster.stop_cluster()
    directory = cluster.directory / "main1"

    entries = json.loads(run_sitelog("log", "dump", directory, "--frames", "--json").stdout)
    frame = next(entry for entry in entries if position in entry.get("positions", []))
    assert entries[-1]["condition"] == "clean"
    assert entries[-1]["end_lsn"] >= frame["end_lsn"]

    with open(directory / "log" / entries[-1]["file"], "r+b") as segment:
        segment.seek(frame["lsn"])
        segment.write(b"X")
    result = run_sitelog("log", "dump", directory, check=False)
    assert result.returncode == 1
    assert f"damaged at lsn={frame['lsn']}" in result.stdout


def test_dump_refuses_directory_without_segments(tmp_path):
    result = run_sitelog("log", "dump", tmp_path, check=False)
    assert result.returncode == 1
    assert "holds no log segments" in result.stderr
