"""Damages the data directory of a stopped node."""

import os
import random
import shutil
import subprocess
from pathlib import Path

FRAME_MAGIC = b"SF"
BLOCK_BYTES = 4096


def copy_directory(source: Path, destination: Path) -> None:
    """Files that exist in `destination` are overwritten in place and keep their inodes."""
    subprocess.run(["cp", "--archive", "--sparse=always", "--no-target-directory", source, destination],
                   check=True)


def restore_as_copy(backup_directory: Path, data_directory: Path) -> None:
    shutil.rmtree(data_directory)
    shutil.move(backup_directory, data_directory)


def restore_in_place(backup_directory: Path, data_directory: Path) -> None:
    """Imitates the rollback of a volume snapshot: old contents under unchanged inodes."""
    for path in list(data_directory.rglob("*")):
        if path.is_file() and not (backup_directory / path.relative_to(data_directory)).exists():
            path.unlink()
    copy_directory(backup_directory, data_directory)
    shutil.rmtree(backup_directory)


def damage_id_filter(data_directory: Path, generator: random.Random) -> str:
    """Deletes, truncates or flips a bit in one file of the stored transfer id filter, and says which."""
    paths = [path for path in sorted((data_directory / "store").glob("filter-*")) if path.stat().st_size]
    if not paths:
        return "no filter file"
    path, action = generator.choice(paths), generator.choice(["delete", "truncate", "flip"])
    content = bytearray(path.read_bytes())
    offset = generator.randrange(max(1, len(content.rstrip(b"\0"))))
    # A checkpoint may have a hard link to the file.
    path.unlink()
    content[offset] ^= 1 << generator.randrange(8)
    if action != "delete":
        path.write_bytes(content[:offset] if action == "truncate" else content)
    return f"{action} {path} at offset {offset}"


def flip_bit(path: Path, offset: int, generator: random.Random) -> None:
    with path.open("r+b") as file:
        file.seek(offset)
        byte = file.read(1)[0] ^ (1 << generator.randrange(8))
        file.seek(offset)
        file.write(bytes([byte]))


def list_store_files(data_directory: Path, suffix: str) -> list[Path]:
    return [path for path in sorted((data_directory / "store").glob(f"*{suffix}")) if path.stat().st_size]


def damage_store_file(path: Path, generator: random.Random) -> str:
    """Deletes, truncates or flips a bit in a table or blob file, and says which."""
    action, size = generator.choice(["delete", "truncate", "flip", "flip", "flip"]), path.stat().st_size
    # The headers and footers have padding, in which a flip is harmless and undetectable.
    offset = generator.randint(size // 4, size * 3 // 4)
    if action == "flip":
        flip_bit(path, offset, generator)
    elif action == "truncate":
        os.truncate(path, offset)
    else:
        path.unlink()
    return f"{action} {path} at offset {offset} of {size}"


def measure_written_bytes(path: Path) -> int:
    """docs/log-format.md: a segment's frames and the marker in their last block, without the pattern."""
    content, offset = path.read_bytes(), 0
    while content.startswith(FRAME_MAGIC, offset) and (
            frame_bytes := int.from_bytes(content[offset + 4:offset + 8], "little")):
        offset += frame_bytes
    written_bytes = len(content.rstrip(b"\0"))
    return min(written_bytes, offset + -offset % BLOCK_BYTES) if offset else written_bytes


def flip_log_bit(data_directory: Path, generator: random.Random) -> str:
    """Flips one bit in the written part of a log file and returns its location."""
    written_sizes = {path: measure_written_bytes(path)
                     for path in sorted((data_directory / "log").iterdir()) if path.is_file()}
    path, = generator.choices(list(written_sizes), list(written_sizes.values()))
    # Half of the flips are near the end, where recovery must distinguish damage from a torn write.
    first_offset = generator.choice([0, max(0, written_sizes[path] - 20_000)])
    offset = generator.randrange(first_offset, written_sizes[path])
    flip_bit(path, offset, generator)
    return f"{path} offset {offset} of {written_sizes[path]}"
