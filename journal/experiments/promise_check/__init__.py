"""An independent recorder and checker of the promises. It imports nothing from `plas`."""
