"""Finds the calls that releases 0.1.0 to 0.4.0 have stored, which have no request hash.

Without this package, the repeat of such a call would be rejected or run again.
"""

from plas.gateway.legacy.lookup import deliver_legacy_call

__all__ = ["deliver_legacy_call"]
