# Long keys with a common prefix stayed in memory

**Who found it.** A model-labelled tester of the guards and limits.

**How it showed.** 187 MiB of 64 KiB keys that differed only at their end took over 2 GiB on every replica, and 1.2 GiB after a restart.

**Cause.** Each such key filled a data block, and RocksDB could not shorten its separator. So it was repeated in the index, in the top-level index and in the filter's
top-level index, and those were pinned beyond the block cache's capacity.

**Fix.** For string keys only, a data block holds at least 32 times the bytes of its next key, and no index or filter is pinned. The first keeps the indexes small; the second
bounds what remains, and also covers files that earlier releases wrote. The standby then peaked at 226 MiB, and at 288 MiB with eight times as many keys.

**Failed attempt.** The first version counted a block's bytes before prefix compression. It passed the reproduction, but one file then held 1.5 GiB of keys, and with 24,000
keys the standby reached 873 MiB.

**Rejected.** Prefix compression in the indexes does not help keys that share a prefix only in pairs.

**Cost.** A cold read of a long key reads a larger block, up to 2 MiB. Reads of string keys look their indexes up in the cache; that was not timed. Accounts and transfers are unchanged.

**Test.** `test_long_keys_with_a_common_prefix_do_not_stay_in_memory`.
