"""Finds the calls that releases 0.1.0 to 0.4.0 have stored, which have no request hash.

Without this package, the repeat of such a call would be rejected or run again.
"""

from plas.gateway.legacy.duplicates import REUSE_CODES, deliver_duplicate_call
from plas.gateway.legacy.lookup import deliver_legacy_call

__all__ = ["REUSE_CODES", "deliver_duplicate_call", "deliver_legacy_call"]
