"""All scenarios, by name."""

from collections.abc import Callable

from . import catch_up_scenarios as catch_ups
from . import failure_scenarios as failures
from . import operator_scenarios as operations
from . import storage_scenarios as storage
from .injector import Injector

SCENARIOS: dict[str, Callable[[Injector], None]] = {scenario.__name__: scenario for scenario in [
    failures.kill_primary, failures.restart_primary, failures.pause_primary, failures.pause_primary_briefly,
    failures.fail_random_nodes, failures.pause_remote_standbys, failures.fail_over_repeatedly,
    failures.cut_data_sites, failures.isolate_primary_site, failures.isolate_primary, failures.destroy_site,
    failures.destroy_site_after_cut, failures.destroy_site_with_stale_survivor, failures.degrade_site_link,
    failures.flap_site_link, failures.wipe_node, failures.flip_log_bit, failures.restore_old_copy,
    failures.kill_everything, failures.kill_monitors_and_etcd, failures.interrupt_recovery,
    failures.outlast_log_retention, operations.switch_primary, operations.change_rule,
    operations.change_ack_level, operations.remove_and_add_member, operations.fail_over_with_replay_backlog,
    operations.mix_random_faults, operations.destroy_site_during_operator_command,
    catch_ups.lose_remote_during_catch_up, catch_ups.interrupt_rebuild, storage.interrupt_backup,
    storage.fill_disks, storage.promote_with_damaged_id_filter, storage.promote_with_damaged_store]}
VOLUME_SCENARIO_NAMES = {storage.fill_disks.__name__}
