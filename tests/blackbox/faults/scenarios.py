"""All scenarios, by name."""

from collections.abc import Callable

from . import archive_scenarios as archives
from . import catch_up_scenarios as catch_ups
from . import combined_scenarios as combinations
from . import control_plane_scenarios as control_plane
from . import degradation_scenarios as degradation
from . import empty_site_scenarios as empty_sites
from . import failure_scenarios as failures
from . import gateway_scenarios as gateways
from . import mistake_scenarios as mistakes
from . import operator_scenarios as operations
from . import partial_fault_scenarios as partial_faults
from . import procedure_scenarios as procedures
from . import reboot_scenarios as reboots
from . import silent_scenarios as silent_faults
from . import storage_scenarios as storage
from .injector import Injector

# A seed's sequence depends on the selected groups, so a new scenario belongs in a new group.
SCENARIO_GROUPS: dict[str, list[Callable[[Injector], None]]] = {}
SCENARIO_GROUPS["failures"] = [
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
    storage.fill_disks, storage.promote_with_damaged_id_filter, storage.promote_with_damaged_store]
SCENARIO_GROUPS["degradation"] = [
    degradation.slow_primary_disk, degradation.pause_primary_repeatedly, degradation.hang_disk,
    degradation.destroy_site_during_handover, degradation.slow_every_candidate,
    degradation.fail_nodes_under_cap, degradation.destroy_site_under_cap, degradation.cut_random_node_links]
SCENARIO_GROUPS["control-plane"] = [
    control_plane.hide_site_from_active_monitor, control_plane.isolate_active_monitor,
    control_plane.slow_control_plane, control_plane.alternate_remote_standbys_without_monitors,
    control_plane.return_part_of_lost_site, control_plane.destroy_site_with_unrecorded_voter,
    control_plane.lose_holders_after_remote_outage]
SCENARIO_GROUPS["mistakes"] = [
    mistakes.swap_directories, mistakes.mount_foreign_directory, mistakes.promote_node_with_shorter_retention,
    mistakes.shorten_site_loss_timeout_on_monitors, mistakes.mistype_site, mistakes.restore_strict_rule]
SCENARIO_GROUPS["procedures"] = [
    procedures.send_invalid_commands, procedures.race_operator_commands, procedures.force_needless_promotion,
    procedures.remove_remote_holder, procedures.rebuild_etcd_record, procedures.restore_etcd_snapshot,
    procedures.seed_node_from_peer, procedures.delete_files_of_remote_holder,
    procedures.stop_nodes_while_permitted]
SCENARIO_GROUPS["combinations"] = [
    combinations.impair_two_monitors_and_etcd, combinations.resume_monitor_in_old_recovery,
    combinations.fail_over_among_stalling_processes]
SCENARIO_GROUPS["monitor-pauses"] = [combinations.pause_every_monitor]
SCENARIO_GROUPS["empty-site"] = [empty_sites.return_empty_site, empty_sites.return_site_with_one_intact_node]
SCENARIO_GROUPS["partial-faults"] = [
    partial_faults.kill_primary_after_remote_disks_hang, partial_faults.leave_primary_only_local_standbys,
    partial_faults.remove_silent_remote_holder, partial_faults.switch_to_paused_standby,
    partial_faults.restart_old_standby_after_site_loss]
SCENARIO_GROUPS["reboots"] = [
    reboots.reboot_every_host, reboots.reboot_with_absent_node, reboots.reboot_survivors_of_site_loss,
    reboots.reboot_nodes_in_succession, reboots.fail_all_but_takeover_set, reboots.roll_back_holders,
    reboots.promote_last_survivor, reboots.rebuild_etcd_record_after_reboot, reboots.separate_takeover_set,
    reboots.rebuild_etcd_record_after_rollback]
SCENARIO_GROUPS["gateway"] = [
    gateways.kill_gateway, gateways.pause_gateway, gateways.kill_gateway_during_failover,
    gateways.pause_gateway_through_failover]
SCENARIO_GROUPS["silent-faults"] = [
    silent_faults.silence_primary_with_others, silent_faults.pause_primaries_near_timeout,
    silent_faults.destroy_site_after_primary_resumes, silent_faults.silence_primary_during_operator_command,
    silent_faults.resume_monitor_after_lease_takeover, silent_faults.impair_primary_network,
    silent_faults.fail_over_with_impaired_process, silent_faults.return_site_near_site_loss_timeout,
    silent_faults.cut_power_of_primary_and_received_standbys, silent_faults.crash_during_saves_and_truncation,
    silent_faults.cut_segment_and_damage_salt, silent_faults.crash_after_rejoin]
SCENARIO_GROUPS["archive"] = [
    archives.interrupt_one_archive, archives.interrupt_both_archives, archives.slow_archives,
    archives.damage_archived_object, archives.crash_between_upload_and_trim,
    archives.force_promotion_with_archive, archives.return_empty_site_with_archive]
SCENARIOS = {scenario.__name__: scenario for group in SCENARIO_GROUPS.values() for scenario in group}
VOLUME_SCENARIO_NAMES = {storage.fill_disks.__name__}
