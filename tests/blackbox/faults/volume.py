"""A file system of its own for one node, which can lose power and fill up. Needs root."""

import ctypes
import fcntl
import os
import shutil
import struct
import subprocess
import time
from pathlib import Path

CLONE_NEWNS = 0x20000
EXT4_IOC_SHUTDOWN = 0x8004587D
EXT4_GOING_FLAGS_NOLOGFLUSH = 2
# The kernel neither syncs a file on rename nor commits the journal early, so a missing fsync shows.
MOUNT_OPTIONS = "loop,noatime,noauto_da_alloc,commit=30"
UNMOUNT_TIMEOUT_SECONDS = 30


def enter_private_mount_namespace() -> None:
    """Hides later mounts from other programs. Call it before the process has threads.

    A program that unshares its mounts keeps a copy of each. `cut_power` would then remount the file system
    that it has shut down, and every call on it would fail with EIO.
    """
    if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNS) != 0:
        raise OSError(ctypes.get_errno(), "unshare(CLONE_NEWNS) failed")
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)


class Volume:
    """ext4 in `image_file`. `data_directory` lies inside it. With `discards`, the image stays sparse."""

    def __init__(self, image_file: Path, size_bytes: int, discards: bool = False) -> None:
        self._mount_options = f"{MOUNT_OPTIONS},discard" if discards else MOUNT_OPTIONS
        self._image_file = image_file
        self._size_bytes = size_bytes
        self._mount_directory = image_file.with_suffix("")
        self._filler_file = self._mount_directory / "filler"
        self.data_directory = self._mount_directory / "data"

    def open_volume(self) -> None:
        """Creates the image if it is absent. A volume that is still mounted loses power."""
        if self._mount_directory.is_mount():
            self.cut_power()
            return
        self._mount_directory.mkdir(parents=True, exist_ok=True)
        if not self._image_file.exists():
            with self._image_file.open("wb") as file:
                file.truncate(self._size_bytes)
            subprocess.run(["mkfs.ext4", "-q", "-m", "0", "-N", "65536", self._image_file], check=True)
        self._mount_image()

    def cut_power(self) -> None:
        """Drops every write that was not synced. Expects that no process has a file open."""
        descriptor = os.open(self._mount_directory, os.O_RDONLY)
        try:
            fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
        finally:
            os.close(descriptor)
        self.close_volume()
        self._mount_image()

    def wipe_data(self) -> None:
        shutil.rmtree(self.data_directory)
        self.data_directory.mkdir()
        self.sync_data()

    def sync_data(self) -> None:
        subprocess.run(["sync", "--file-system", self._mount_directory], check=True)

    def fill_space(self, free_bytes: int) -> None:
        """Allocates all space but `free_bytes`."""
        excess_bytes = shutil.disk_usage(self._mount_directory).free - free_bytes
        if excess_bytes > 0:
            try:
                with self._filler_file.open("ab") as file:
                    os.posix_fallocate(file.fileno(), file.tell(), excess_bytes)
            except OSError:
                pass  # ENOSPC: the node allocated space meanwhile, so the volume is full.

    def release_space(self) -> None:
        self._filler_file.unlink(missing_ok=True)

    def close_volume(self) -> None:
        deadline = time.monotonic() + UNMOUNT_TIMEOUT_SECONDS
        while self._mount_directory.is_mount() and subprocess.run(
                ["umount", self._mount_directory], capture_output=True).returncode != 0:
            if time.monotonic() > deadline:
                raise RuntimeError(f"{self._mount_directory} is busy after {UNMOUNT_TIMEOUT_SECONDS} s")
            time.sleep(0.1)

    def delete_volume(self) -> None:
        self.close_volume()
        self._mount_directory.rmdir()
        self._image_file.unlink()

    def _mount_image(self) -> None:
        subprocess.run(["mount", "-o", self._mount_options, self._image_file, self._mount_directory],
                       check=True)
        self.release_space()
        if not self.data_directory.exists():
            self.data_directory.mkdir()
            self.sync_data()
