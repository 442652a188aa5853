"""An outside check of the promises that shares no code with `plas`. See `__main__.py`."""
