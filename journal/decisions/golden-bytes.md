# Golden bytes, and the fuzzers of 0.4.0

## The problem

A [feature level](feature-levels.md) protects a rolling upgrade only if each author notices that a change needs one. Round-trip tests pass when an encoder and its decoder change together,
and the tests of earlier releases cover only what those releases wrote. That is how 0.2.0 came to misread the transfers of 0.3.0.

## Invariants

1. Each line of a level's file has a sample whose encoder produces those bytes, and whose decoder reads them as the sample's value.
2. Each sample has a line. Samples are generated wherever the product has a list: the schemas, the enumerations, the write commands, the cluster settings and the column families.
3. No command changes a line, and the file of a released level has a checksum in the test's source.

## Options

| Question | Chosen | Rejected |
|---|---|---|
| Where are the bytes? | One text file for each level, with a line for each sample | Literals in the tests, which nobody can generate. A binary file for each sample, whose changes a review cannot read |
| How are values compared? | The decoded value is encoded again | `operator==`, which the wire structs and the messages lack |
| Protocol Buffers | One line for each field, by reflection. Its name has the type | One filled message for each type: a new field that only reports something would change a released line. A copy of the schemas: a comment would be a change |
| New enumerators | Their names come from `__PRETTY_FUNCTION__` | A `switch` with `-Werror=switch`, which repeats each list and which the sanitizer builds disable. Debian 12 has no `magic_enum` |
| Writing the file | Append only | A flag that rewrites it, which makes the failure disappear |
| zstd and LZ4 | Only the decoding | Their output changes with the library's version |
| RocksDB | The keys and values in each column family of a real store | Its files, which differ in each run |

## Evidence

Five deliberate changes in one build each failed the expected samples and no unrelated one. The first two change the encoder and the decoder together.

| Change | Failing samples |
|---|---|
| Two fields of the boot page swapped | `node/boot_page` |
| Another bit for the record's value flag | The frame, the segment, the log objects and the commands |
| The reader of the branch object takes the base LSN for the fork LSN | `archive/branch` |
| A new message in `monitor_rpc.proto` | Its field has no line |
| A new `IdFormat` | Its enumerator has no line |

A separate script recomputed the checksums and hashes of the frame, the marker, the pattern, the log object, the checksummed file and the filter's journal from the format pages alone. All matched the bytes.

## Not covered

- A new kind of file, a new enumeration or a new option of a command is not found by itself.
- The writers of five files have no sample: `identity`, the record of a store's corruption, the record of a read error, a served checkpoint's manifest, and a mirror's `record`. The messages in the last two have.
- The sample of the archive's checkpoint manifest uses the product's reader, but not its writer.
- Of etcd's keys, only `/record` is pinned. The meaning of a field, and the quorum computation that all releases must share, have no bytes.

## Fuzzers

| Parser that is new since 0.3.0 | Target |
|---|---|
| The archive's objects, manifests and names; S3's replies | `archive_object` and `s3`, which existed |
| Frames with payload tables, markers, the new commands and control messages | `frame`, `record`, `segment`, `command` and `control_message`, which existed |
| A link's frames at both ends, and `GATEWAY.LINK` | `link` |
| Views, record updates and the upgrade of a record | `cluster_record` |
| The boot page, the state file, the filter's files, `max-end-lsn`, `missing-payloads`, a backup's manifest | `data_file` |
| The store's state, reservation and history rows, ids with a time, dictionaries, compressed payloads | `row` |
| The spellings of sizes, durations and times, and the configuration file | `config` |

`link` ends where a reply reaches its client's queue, which the gateway simulation covers. The trim record has no target.

They found one bug. A cluster record whose lists of archived epochs had different lengths, or named missing shared fields, passed every check and then ended its reader with an uncaught exception.
No release writes such a record, but etcd's value has no checksum of ours. `upgrade_record`, which every reader of a stored record calls, now refuses it.

All 14 targets ran under libFuzzer with ASan and UBSan on four cores of a busy machine, each for 2.5 to 8 minutes, without another finding. The new ones executed 45,000 (`config`) to 2.9 million inputs.
`control_message` executed only 1,600 and `command` 6,100, which is too few to mean much. After the last change of the formats, only `frame`, `record`, `segment` and `row` ran again.
