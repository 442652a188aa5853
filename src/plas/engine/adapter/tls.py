"""The client's side of TLS on bytes, so that one read of a socket yields all of its records."""

import functools
import ssl

MAX_RECORD_BYTES = 16384


@functools.cache
def load_context() -> ssl.SSLContext:
    """All servers share it, because loading the trusted certificates takes tens of milliseconds."""
    return ssl.create_default_context()


class TlsChannel:
    """`encrypt` and `decrypt` raise `ssl.SSLError`. `take_output` returns what is left to send."""

    def __init__(self, hostname: str) -> None:
        self._input, output = ssl.MemoryBIO(), ssl.MemoryBIO()
        self._tls = load_context().wrap_bio(self._input, output, server_hostname=hostname)
        self.encrypt = self._tls.write
        self.take_output = output.read
        self.is_ready = False
        """The handshake is complete."""
        self.is_closed = False
        """The server has ended its output."""

    def continue_handshake(self, data: bytes) -> ssl.SSLError | None:
        """Return any error. OpenSSL computes the keys without the GIL."""
        self._input.write(data)
        try:
            self._tls.do_handshake()
            self.is_ready = True
        except ssl.SSLWantReadError:
            pass
        except ssl.SSLError as error:
            return error.with_traceback(None)
        return None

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
