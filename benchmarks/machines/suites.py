"""The cases behind the figures in docs/performance-network.md and docs/capacity.md."""

from dataclasses import dataclass, field, replace

RUN_COUNT = 3
MAIN_HOSTS = ("main1", "main2", "main3", "main4")
GATEWAY_ADDRESS = "127.0.0.1:7430"


@dataclass(frozen=True)
class Case:
    name: str
    bench_options: str = ""
    seconds: int = 8
    settings: dict[str, object] = field(default_factory=dict)  # By dotted configuration key.
    has_tls: bool = False
    has_gateway: bool = False  # The load's host runs a gateway, without TLS.
    is_baseline: bool = False
    compares_replicas: bool = True  # `verify` of a large database would overrun the schedule.
    reuses_cluster: bool = False  # Continues with the processes and the data of the previous case.
    primary: str = ""  # The first primary, or the target of a switchover before the load.
    fault: str = ""  # An action of Host.apply_fault, followed by nodes or sites.


def pair_with_baseline(*cases: Case) -> list[Case]:
    return [replace(case, is_baseline=is_baseline) for case in cases for is_baseline in (True, False)]


def list_latency_cases() -> list[Case]:
    """Each host of the site main is the primary in turn."""
    return RUN_COUNT * [case for primary in MAIN_HOSTS for case in (
        *pair_with_baseline(Case("40000", primary=primary)),
        Case("40000-tls", primary=primary, has_tls=True))]


def list_peak_cases() -> list[Case]:
    return pair_with_baseline(*(Case("peak", "--rate 0", primary=primary) for primary in MAIN_HOSTS))


def list_gateway_cases() -> list[Case]:
    """Three loads on each cluster. The direct connections come last, because they can leave a backlog."""
    batched = Case("batched", "--connections 16 --pipeline 32", has_gateway=True, compares_replicas=False)
    direct = replace(batched, name="direct-10000", bench_options="--connections 10000 --max-in-flight 1",
                     reuses_cluster=True)
    gateway = replace(direct, name="gateway-10000",
                      bench_options=f"{direct.bench_options} --gateway {GATEWAY_ADDRESS}")
    return [case for primary in MAIN_HOSTS[:RUN_COUNT]
            for case in (replace(batched, primary=primary), gateway, direct)]


def list_endurance_cases() -> list[Case]:
    return [Case("endurance", seconds=600, settings={"storage.payload_retention": "20s"},
                 compares_replicas=False)]


def list_fault_cases() -> list[Case]:
    def make_case(name: str, fault: str, seconds: int, **settings: object) -> Case:
        return Case(name, "--payload-bytes 850", seconds, settings, has_tls=True, fault=fault)

    return RUN_COUNT * [
        *pair_with_baseline(make_case("primary-crash", "kill main1", 6),
                            make_case("primary-hang", "pause main1", 11)),
        make_case("standby-crash", "kill dr1", 6),
        make_case("site-hang", "pause main", 19, site_loss_rule="ANY 1 OF standbys"),
        make_case("restart-all", "restart main dr witness", 9)]


def list_growth_cases() -> list[Case]:
    """For the nodes main1, main2 and dr1. Each fill adds 20,000,000 transfer ids.

    A restart empties a node's caches, so each of the three runs of a fault has another primary.
    """
    nodes = ("main1", "main2", "dr1")
    settings: dict[str, object] = {"rule": "ANY 1 OF standbys", "storage.min_log_bytes": "64MiB"}
    fill = Case("fill", "--payload-bytes 0 --rate 400000 --threads 2", 48, settings,
                compares_replicas=False, reuses_cluster=True)
    load = replace(fill, bench_options="--payload-bytes 0", seconds=8)
    failovers = [case for node in nodes for case in (
        replace(load, name="failover", primary=node, fault=f"kill {node}"),
        replace(load, name="restart", fault=f"promote {node}"))]
    return [replace(fill, reuses_cluster=False), *failovers, *10 * [fill], *failovers,
            *(replace(load, name="scan", seconds=300, fault=f"scan {node}") for node in nodes)]


def list_site_cases() -> list[Case]:
    """For nodes in four sites, of which two are main and dr."""
    load = Case("sites", "--rate 10000 --payload-bytes 200", 15, {"rule": "ANY 2 SITES OF remote"})
    return [load, replace(load, name="sites-primary-crash", fault="kill main1"),
            replace(load, name="sites-site-hang", fault="pause main")]


SUITES = {"latency": list_latency_cases, "peak": list_peak_cases, "endurance": list_endurance_cases,
          "faults": list_fault_cases, "growth": list_growth_cases, "sites": list_site_cases,
          "gateway": list_gateway_cases}
