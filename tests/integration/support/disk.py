"""Controls disk_faults.cpp, which is preloaded into the nodes."""

import os
import shutil
import struct

# stall: writes and syncs block. stall_sync: only syncs block. stall_read: reads block.
# fail_*: that call returns EIO. report_*: statvfs reports that state.
# full: no free space, and a file cannot grow. crash_after_rename: SIGKILL once a file has its new name.
FAULTS = {"stall", "stall_sync", "fail_read", "fail_statvfs", "fail_write", "fail_sync", "full",
          "crash_after_rename", "stall_read", "report_no_inodes", "report_read_only"}
UNDO_HEADER = struct.Struct("3q")


class Disks:
    def __init__(self, root, library_path):
        assert library_path.exists(), f"{library_path} is missing; build the target disk_faults"
        self._root = root
        self._control_directory = root / "faults"
        self._control_directory.mkdir(parents=True)
        self.environment = {
            "LD_PRELOAD": str(library_path),
            "DISK_FAULT_ROOT": str(root),
            "ASAN_OPTIONS": os.environ.get("ASAN_OPTIONS", "") + ":verify_asan_link_order=0",
        }

    def has_stalled_read(self, name):
        return (self._control_directory / f"{name}.stalled").exists()

    def set_fault(self, fault, *names, path_prefix="", offset=""):
        """Applies `fault` to the files of each node whose path in its directory has `path_prefix`.

        With `offset`, which needs a `path_prefix`, fail_read affects only the reads that include that byte.
        """
        assert fault in FAULTS
        for name in names:
            temporary_path = self._control_directory / f"{name}.new"
            temporary_path.write_text(f"{fault} {path_prefix} {offset}")
            temporary_path.rename(self._control_directory / f"{name}.fault")

    def clear_fault(self, *names):
        for name in names:
            (self._control_directory / f"{name}.fault").unlink(missing_ok=True)

    def clear_all_faults(self):
        for path in self._control_directory.glob("*.fault"):
            path.unlink()

    def track_unsynced_writes(self, *names):
        for name in names:
            (self._control_directory / f"{name}.undo").mkdir()

    def drop_unsynced_writes(self, name):
        """Undoes the tracked writes of a stopped node, as a power loss may. Returns how many."""
        undo_directory = self._control_directory / f"{name}.undo"
        paths_by_inode = {path.stat().st_ino: path for path in (self._root / name).rglob("*")}
        write_count = 0
        for undo_path in undo_directory.iterdir():
            path = paths_by_inode.get(int(undo_path.name))
            if path is not None and path.is_file():
                write_count += _undo_writes(path, undo_path.read_bytes())
        shutil.rmtree(undo_directory)
        undo_directory.mkdir()
        return write_count


def _parse_undo_records(undo_log):
    index = 0
    while index + UNDO_HEADER.size <= len(undo_log):
        offset, old_size, byte_count = UNDO_HEADER.unpack_from(undo_log, index)
        index += UNDO_HEADER.size + byte_count
        if index <= len(undo_log):  # Otherwise the process died before the write.
            yield offset, old_size, undo_log[index - byte_count:index]


def _undo_writes(path, undo_log):
    records = list(_parse_undo_records(undo_log))
    with open(path, "r+b", buffering=0) as file:
        for offset, old_size, old_bytes in reversed(records):
            os.pwrite(file.fileno(), old_bytes, offset)
            file.truncate(min(old_size, path.stat().st_size))
    return len(records)
