"""What every process needs: configuration, logging, TLS and owner discovery."""
