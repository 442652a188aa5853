"""One OpenTelemetry trace per program. A child process of the scheduler builds the spans."""
