"""The keys and accounts of the workload."""

import zlib

PREFIX = b"hx7:"  # Separates the recorded ids and keys from those of probes and of `sitelog bench`.
MAX_AMOUNT = 2**63 - 1
PLAIN_ACCOUNTS = [PREFIX + b"a%d" % index for index in range(14)]
BASE_ACCOUNTS = [*PLAIN_ACCOUNTS, PREFIX + b"full0", PREFIX + b"eur0", PREFIX + b"eur1"]
HOT_KEYS = [PREFIX + b"k%02d" % index for index in range(12)] + [PREFIX + b"k\r\n\0\xff"]
COUNTER_KEYS = [PREFIX + b"c%d" % index for index in range(4)]
BULK_KEYS = [PREFIX + b"m%04d" % index for index in range(1300)]
LAST_SCANNED_KEY = BULK_KEYS[2]
MARKER_KEY = PREFIX + b"u"  # Its unique values identify transactions whose other changes are not unique.
FINAL_VALUE = b"final"


def get_opening_options(account):
    """Returns (balance, overdraft, currency, has_history), which the account's name determines."""
    if b"full" in account:
        return MAX_AMOUNT - 500, 0, None, True
    checksum = zlib.crc32(account)
    currency = b"EUR" if b"eur" in account else None
    return checksum % 3000, checksum // 3000 % 3 * 100, currency, checksum // 9000 % 3 > 0


def make_create_command(account, extra_balance=0):
    balance, overdraft, currency, has_history = get_opening_options(account)
    return [b"ACCOUNT.CREATE", account, b"BALANCE", balance + extra_balance, b"OVERDRAFT", overdraft,
            *([b"CURRENCY", currency] if currency else []), *([b"HISTORY"] if has_history else [])]
