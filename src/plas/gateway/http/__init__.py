"""An HTTP/1.1 server for gateways and standalone engines."""
