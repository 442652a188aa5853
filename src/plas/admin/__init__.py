"""The operator's commands that act on a whole fleet."""
