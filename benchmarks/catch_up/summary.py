"""Formats the main figures of a scenario as one line."""

from .deployment import Json


def format_catch_up(figures: Json) -> str:
    catch_up, during = figures["catch_up"], figures["during"]
    text = (f"{catch_up['gap_gb']:.1f}GB {catch_up['seconds']}s closing={catch_up['gap_closing_mb_s']}"
            f" progress={catch_up['progress_mb_s']} p99:before/median/worst="
            f"{figures['before']['median_p99_ms']:.1f}/{during['median_p99_ms']:.1f}"
            f"/{during['worst_p99_ms']:.0f}")
    if "write_during_stall" in catch_up:
        probe = catch_up["write_during_stall"]
        text += f" {probe['reply'].partition(' ')[0]}={probe['ms']}ms"
    return text + (" OUTLASTED_LOAD" if figures["outlasted_load"] else "")


def format_burst(figures: Json) -> str:
    burst = figures["burst"]
    return (f"lag={figures['max_lag_mb']}MB {burst['confirmed_per_second']}/s"
            f" p99:median={burst['median_p99_ms']:.0f}")


def format_summary(figures: Json) -> str:
    words = []
    if "catch_up" in figures:
        words.append(format_catch_up(figures))
    if "burst" in figures:
        words.append(format_burst(figures))
    if bench := figures.get("bench"):
        words.append(f"p99={bench['p99_ms']:.1f} gap={bench['max_gap_ms']:.0f}"
                     f" {bench['error_count']}/{bench['wrong_count']}")
    if "peak_memory_mb" in figures:
        words.append(f"rss={max(figures['peak_memory_mb'].values())}MB")
    if "disk_copy_mb_s" in figures:
        words.append(f"disk:write/copy={figures['disk_write_mb_s']}/{figures['disk_copy_mb_s']}")
    return " ".join([*words, f"steal={figures['steal_percent']}%"])
