"""`plas up`, which runs, reloads and resizes a cluster on one machine."""
