"""A metadata service that starts with a clock that is ahead must not end a scan's lease before `max_scan_seconds`."""

from tiering.regressions.test_clock_step_expires_scan_lease import SETTINGS, check_reads_after_clock_step


def test_scan_keeps_its_files_after_a_restart_with_a_fast_clock(start_cluster, monkeypatch):
    check_reads_after_clock_step(start_cluster(SETTINGS, computes=1), monkeypatch, "+10m", is_restarted=True)


def test_scan_keeps_its_files_after_a_restart_control(start_cluster, monkeypatch):
    check_reads_after_clock_step(start_cluster(SETTINGS, computes=1), monkeypatch, "+0", is_restarted=True)
