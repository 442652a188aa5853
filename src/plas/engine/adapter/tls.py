"""The client's side of TLS on bytes, so that one read of a socket yields all of its records."""

import functools
import ssl

MAX_RECORD_BYTES = 16384


@functools.cache
def load_context() -> ssl.SSLContext:
    """All servers share it, because loading the trusted certificates takes tens of milliseconds."""
    return ssl.create_default_context()


class TlsChannel:
    """Its methods raise `ssl.SSLError`. `take_output` returns what they have left to send."""

    def __init__(self, hostname: str) -> None:
        self._input, output = ssl.MemoryBIO(), ssl.MemoryBIO()
        self._tls = load_context().wrap_bio(self._input, output, server_hostname=hostname)
        self.encrypt = self._tls.write
        self.take_output = output.read
        self.is_closed = False
        """The server has ended its output."""

    def continue_handshake(self, data: bytes) -> bool:
        """Return whether the handshake is complete."""
        self._input.write(data)
        try:
            self._tls.do_handshake()
        except ssl.SSLWantReadError:
            return False
        return True

    def decrypt(self, data: bytes) -> bytes:
        records, source, read_record = [], self._input, self._tls.read
        source.write(data)
        try:
            while source.pending and not self.is_closed:
                records.append(record := read_record(MAX_RECORD_BYTES))
                self.is_closed = not record
        except ssl.SSLWantReadError:
            pass
        return b"".join(records)
