"""Program-level least attained service for fleets of serving engines."""
